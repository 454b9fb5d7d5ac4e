# ci-15: a crash gives a moved replica's table to a later incarnation, and the restore never ends

- Class: HANG
- State: fixed
- Found by: the simulation of procedures, in a full CI run
- Test: `TestCrashDoesNotGiveAMovedReplicasTableToALaterIncarnation` (internal/multiraft)
- Cost: a node flushes its index before it creates a replica of a restored shard that has just moved away

With seed 34, `shard restore` timed out in about a third of the runs. The shard's replica had moved away from a node, the restore placed it there again, and the node crashed just afterwards.

**Cause.** A replica that moves away drops its table without a flush. After the crash the node had the new incarnation's log and the old table.
Its high applied index made the other learner, too, wait for the old voters, so neither caught up.

**Fix.** A node flushes its index before it creates a replica of a restored shard, as it already did when it discarded one. An independent test found no hang, but the regression [fix32-03](bug-fix32-03.md).
