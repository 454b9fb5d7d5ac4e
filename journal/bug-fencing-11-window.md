# fencing-11-window: A rollback loses writes if the other two replicas failed within seconds of each other

- Class: LOSS
- State: open
- Found by: a review of the fix for fencing-11
- Test: `TestRollbackWithoutWatermarkWaitsForTheAbsentReplica` (internal/multiraft)
- Cost: none
- Known issue: If two replicas of a shard fail within about three seconds of each other, the third is rolled back, and the one that failed last stays down while the others start, the writes of those seconds are lost. So are those of the first seconds after a graceful restart, if that replica is rolled back to its stop while another has been stopped gracefully in an idle shard. If the one that failed last returns within minutes, it keeps its data and `status` reports it.

The fix for [fencing-11](bug-fencing-11.md) records an absence through the watermarks, which takes up to about three seconds. Before that, the two replicas that start and the control group hold exactly
what they would hold after a power loss with no further write, from which a cluster must return one node short. No rule at the start can separate the two.

Only the write path can, so that was built: a leader committed a command only once all three replicas had it, or the control group had stored the missing one's exclusion.
On real processes the loss went from 20 of 20 objects to none, in two runs each. **The change was not kept,** because it blocks users after faults that the store now survives, none of them a rollback.
An independent test of it showed the first three:

- While one cluster is down, one stalled disk of a control voter fails every write, because the exclusion needs that disk. This is inherent in storing it in the control group.
- After a node was marked slow, a cluster that returned one node short served no shard (3 of 3 runs). This may be fixable.
- Without the control group, a shard that elects a leader refuses reads (4 of 4). This may be fixable too.
- A silent control leader held writes for 1.3 to 1.9 s instead of 0.6 s, which fails `TestSilentNodeDelaysNoRequestForOneSecond`.
- One of three runs of `bench failback` on 2 x 20 nodes had 222 failed requests, with the attempt for [fencing-12-return](bug-fencing-12-return.md) included. Their cause was not traced. Three runs without both had none.

An exclusion that any third node can store without the control group's leader might avoid the first and the fourth. That was not tried.

The loss is detected instead. A replica that receives an append which contradicts one of its committed entries used to acknowledge it and never catch up. It now stops, keeps its data and reports it
(`TestReturningReplicaKeepsAndReportsTheWritesThatItsGroupLost`). It cannot notice the loss of entries that it did not know to be committed, nor once a snapshot or a move replaces it.
