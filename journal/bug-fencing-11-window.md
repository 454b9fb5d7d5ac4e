# fencing-11-window: A rollback loses writes if the other two replicas failed within seconds of each other

- Class: LOSS
- State: open
- Found by: a review of the fix for fencing-11
- Test: `TestRollbackWithoutWatermarkWaitsForTheAbsentReplica` (internal/multiraft)
- Cost: none
- Known issue: If two replicas of a shard fail within about three seconds of each other, the third is rolled back, and the one that failed last stays down while the others start, the writes of those seconds are lost. So are those of the first seconds after a graceful restart, if that replica is rolled back to its stop while another has been stopped gracefully in an idle shard. If the one that failed last returns within minutes, it keeps its data and `status` reports it.

The fix for [fencing-11](bug-fencing-11.md) records an absence through the watermarks, which takes up to about three seconds. Before that, the two replicas that start and the control group hold exactly
what they would hold after a power loss with no further write, from which a cluster must return one node short. No rule at the start can separate the two.

Only the write path can: every acknowledgement would wait for all three replicas, or for a commit of the control group that names the missing one. Each write would then
run at the pace of the slowest disk, and each failure of a follower would stop its shards. That was not built.

The loss is detected instead. A replica that receives an append which contradicts one of its committed entries used to acknowledge it and never catch up. It now stops, keeps its data and reports it
(`TestReturningReplicaKeepsAndReportsTheWritesThatItsGroupLost`). It cannot notice the loss of entries that it did not know to be committed, nor once a snapshot or a move replaces it.
