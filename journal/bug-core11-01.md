# core11-01: a rebuild ends without the records that its new nodes acknowledged and lost

- Class: WRONG
- State: fixed
- Found by: independent test of the core
- Test: `TestRebuiltClusterWipedBeforeItsFirstWatermarkIsIncomplete` (test/simulation)
- Cost: the first answers of a rebuilt shard wait for one report and commit of its watermarks

The new nodes of a rebuild were wiped directly after their first merge, and started again. In 6 of 13 runs the rebuild ended and `status` had no problem.
After a switchover, the primary answered 404 for every object. With the wipe 3 s later, 5 of 5 runs reported `DisksOutdated`.

**Cause.** That of [fix28-03](bug-fix28-03.md). `ListNewShards` omits rebuilt shards, so they acknowledge offers before any watermark of theirs is committed.
Their empty replicas then form a new group in the same incarnation, which the primary still reports as copied.

**Fix.** `ListNewShards` lists rebuilt shards too, and counts no watermark of a retired node. After a forced failover or a recovery it lists them while the rebuild runs.
Wiped nodes then either have acknowledged nothing, or are behind a committed watermark.

**Independent test.** The original case now reports `DisksOutdated`, rebuilds still end, also beside a shard restore, and the changed unit test is as strict.
