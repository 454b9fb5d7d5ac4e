# record-20: An isolated cluster on old disks serves old data after `allow-stale-reads`

- Class: WRONG
- State: fixed
- Found by: a review of the documented limits
- Test: `TestOldDisksWithoutWatermarksServeNoRead` (internal/multiraft)
- Cost: a shard whose replicas restart together without the control group serves no read, even after `allow-stale-reads`, until the control group returns or the cluster is forced

In the test, a group on old disks without watermarks served 1 of 11 acknowledged items. It was not run on real processes.

If every disk is old and no other site is reachable, the nodes see exactly what they would have seen had they been stopped when the copies were made. No rule can refuse one start
and serve the other, so both are now refused. A leader answers reads only if its node has its watermarks, or if both peers could answer reads when they confirmed it.
`allow-stale-reads` still serves a cluster that kept running, or whose nodes restart one at a time (`TestRollingRestartWithoutWatermarksKeepsServingReads`).

`TestLeaderWithoutWatermarksRefusesProposals` required a read before the watermarks arrive. It now reads afterwards.
