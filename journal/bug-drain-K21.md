# drain-K21: one lost body stopped DeleteBucket and lifecycle rules in every bucket

- Class: HANG
- State: fixed
- Found by: an independent test of the drain
- Test: `TestLostBodyDoesNotBlockTheDeletionOfAnotherBucket` (test/simulation)
- Cost: applies from cluster version 3; a stalled shard scans its backlog for at most 1% of the time, and a bucket's lifecycle scan restarts when its undrained keys change; the epoch stays undrained, so retained copies and that shard's tombstones are still kept

After the three pack disks of an unshipped upload were replaced, its epoch was undrained after 60 s, DeleteBucket of another bucket answered 503, and nothing expired.

The entry holds back its shard's shipped version, and DeleteBucket and the lifecycle rules tested the epochs of the whole deployment.

Dropping the entry would report a lost write as drained, and a stable version above it would refuse the body if its disk returned. So the shipped and stable versions
are unchanged, and the epoch stays undrained. DeleteBucket and expiry need less than a drain: that no unshipped change exists for one bucket or one key.

A shard whose drain has stalled now scans its backlog and reports the buckets and key hashes in it. An ended epoch gains no changes, so a late report is still a superset.
The control group records the union on the same evidence as a drain: a report from every shard, and no complete copy outstanding (narrowed by [drain-K21-forced](bug-drain-K21-forced.md)). DeleteBucket waits only for a bucket in
that summary, and expiry only for a key in it (`TestLostBodyDoesNotBlockTheExpiryOfAnotherKey`). The summary is [bounded](../docs/replication.md#what-waits-for-a-drain); beyond its bounds, more waits.
Only new commands and fields have this effect, so a refused DeleteBucket in an older log is still refused at replay.

On real processes, the old primary returned without its pack disks. An empty bucket was deleted 7 s later, and 20 other keys of the affected bucket expired within 9 s.
The key with the lost body did not expire, a bucket that held only a lost body answered 503, and epoch 1 stayed undrained. With the disks back, both bodies shipped and `verify` agreed.
The original case still reports the undrained epoch, and no longer DeleteBucket or the expiry.
