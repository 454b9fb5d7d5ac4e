# core11-01: a rebuild ends without the records that its new nodes acknowledged and lost

- Class: WRONG
- State: open
- Found by: independent test of the core
- Test: `TestRebuiltClusterWipedBeforeItsFirstWatermarkIsIncomplete` (test/simulation)
- Cost: none
- Known issue: If all three new replicas of a shard lose their disks within about a second of the start of a rebuild's copy, the rebuild can end without the records that they had received. Run `verify` before you promote a rebuilt cluster.

The new nodes of a rebuild were wiped directly after their first merge, and started again. In 6 of 13 runs the rebuild ended and `status` had no problem.
After a switchover, the primary answered 404 for every object. With the wipe 3 s later, 5 of 5 runs reported `DisksOutdated`.

**Cause.** That of [fix28-03](bug-fix28-03.md). `ListNewShards` omits rebuilt shards, so they acknowledge offers before any watermark of theirs is committed.
Their empty replicas then form a new group in the same incarnation, which the primary still reports as copied.
