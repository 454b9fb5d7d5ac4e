# recovery-04: three forced failovers lose a bucket and a revocation

- Class: LOSS
- State: fixed
- Found by: an independent test of recovery
- Test: `TestRepeatedForcedFailoversLoseNoBucketAndNoRevocation` (internal/control)
- Cost: as fencing-01

The recovery assumed that one list of forks is a prefix of the other.
The fix is the merge of [fencing-01](bug-fencing-01.md). Its version vectors assume no order of the groups. The case reads 20 of 20, and the revoked key gets 403.
