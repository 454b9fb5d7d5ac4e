# record-20: An isolated cluster on old disks serves old data after `allow-stale-reads`

- Class: WRONG
- State: open
- Found by: a review of the documented limits
- Test: `TestOldDisksWithoutWatermarksServeNoRead` (internal/multiraft)
- Cost: none
- Known issue: A cluster that is restored from old disks while cut off from both other sites answers reads from the old state after `allow-stale-reads`, until it reaches the control group.

In the test, a group on old disks without watermarks serves 1 of 11 acknowledged items. It was not run on real processes.

If every disk is old and no other site is reachable, the nodes see exactly what they would have seen had they been stopped when the copies were made. No rule can refuse one start
and serve the other. The only fix is to refuse reads after every isolated restart, which removes that use of `allow-stale-reads`. It was not made.
Since [21.1](bug-21.1.md), such replicas accept no proposal, and become stale when the watermarks arrive.
