# operator-12: a forced failover forgets automatic repairs

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestMergeKeepsTheLatestChangeOfEachRegisterInAnyOrderOfNodes` (internal/control)
- Cost: as fencing-01

Shards that two repairs had moved lost their quorum when the old placement returned, and never drained.
The fix is the merge of [fencing-01](bug-fencing-01.md). The case now drains, and reads 60 of 60.
