# ci-11: tests of failover, repair and the console depend on background timing

- Class: PROMISE
- State: fixed
- Found by: a review of the real-process tests, with paused nodes and slowed background tasks
- Test: `TestAutomaticFailover`, `TestRepairLeavesNearlyFullDisksWritable` (test/operation), `TestCutLinkLooksTheSameFromEverySite` (test/monitoring)
- Cost: none

None of these has failed in CI. Each was a fault of the test, and the product is unchanged.

**Automatic failover** begins only once the control group has recorded that the primary has served. That took up to 0.3 s after the start, and the test stopped the primary after 100 writes. `testcluster.Start` now waits for that record.
With the record delayed by 6 s, both cases timed out. The test now waits for the record, and passes with the same delay.

**Repair** must move no replica to a nearly full disk. But the lost node's successors pack their shards, and the uploads have left a compaction cycle due.
A cycle that runs after the packing frees enough space, and a replica then rightly moves. With the compactor polling every 4 s instead of every second, the test failed 1 of 6 runs.
It now waits for three polls before it limits the disks, and passed 6 of 6 such runs. That is a fixed wait, because no counter shows a cycle that frees nothing.
The wait was removed with [space11-03](bug-space11-03.md), since such a disk now starts a cycle at once.

**The console** rewords a backlog while one shard is slow to report, which ends a selection in that sentence. With nodes paused for 0.6 s, the check of the selection failed.
It now repeats if, and only if, the sentence was reworded meanwhile. It passed 12 of 12 runs with pauses, and still fails if the page replaces whole texts.

By reading, one slow report also breaks the console tests' single samples of `status`, of the metrics and of a drain's progress. They now wait for a sample with the expected problems or a known progress.
