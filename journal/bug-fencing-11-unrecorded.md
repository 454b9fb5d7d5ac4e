# fencing-11-unrecorded: A rollback loses writes if the exclusion of a replica reached no control voter

- Class: LOSS
- State: outside the fault model
- Found by: a review of the fix for fencing-11-window
- Test: `TestRollbackAfterAnUnrecordedExclusionWaitsForTheAbsentReplica`, `TestReturningReplicaKeepsAndReportsTheWritesThatItsGroupLost` (internal/multiraft)
- Cost: the first start of a restored replica needs both peers
- Known issue: A shard can lose the writes of a few seconds if one replica fails while no control voter outside the shard can be reached, the other two fail within those seconds, one of these starts on a block snapshot without `--restored`, and the other stays down. If the absent replica returns within minutes, it keeps its data and `status` reports it.

This is the remainder of [fencing-11-window](bug-fencing-11-window.md). A leader waits 0.3 s for a majority of the control voters to receive an exclusion, and then commits without the excluded replica anyway.
It repeats the exclusion until they have it. They hold it in memory until the control group commits it, normally within two seconds. If it is on no voter that the restarted replica reaches, and neither the log nor
the watermarks have recorded the absence, the two replicas that start look as they would after a power loss.

Each way to close that was rejected, because it blocks users after faults that involve no rollback:

- Waiting for the voters without a bound stops a shard that has no control quorum, including its reads after an election.
- Waiting for the voters' disks lets one stalled disk stop every write while a cluster is down.
- Waiting for every voter at the start, or never trusting a bare quorum, prevents a cluster from returning one node short.

The first attempt at fencing-11-window showed the first two on real processes. A primary without a control quorum loses its lease within 2.5 s, which limits the writes at risk.

**Fix for restored files and `--restored`.** The replica [knows that it is a copy](restored-disks.md), and no bare quorum confirms it.

For a block snapshot the loss is detected instead. A replica that receives an append which contradicts one of its committed entries stops, keeps its data and reports it
(`TestReturningReplicaKeepsAndReportsTheWritesThatItsGroupLost`). It cannot notice the loss of entries that it did not know to be committed, nor once a snapshot or a move replaces it.
