# drain-K21-forced: after a forced failover, one lost body still stopped DeleteBucket and expiry everywhere

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for drain-K21
- Test: `TestLostBodyInACompleteCopyBlocksOnlyItsOwnKey`, `TestLostBodyDoesNotKeepAnotherBucketRevived` (test/simulation)
- Cost: a stalled complete copy is scanned like a stalled drain; while an epoch is undrained, the primary's voters list a revived bucket that has objects once a second

The survivor restarted before `failover --force`, and the old primary returned with one lost body. After 25 s, DeleteBucket of an unrelated empty bucket answered 503, and none of 6 due keys had expired.
With or without that restart, a bucket that the replaced control group had deleted stayed revived.

The restart makes the forced failover request a complete copy, the lost body kept that copy from ending, and no [backlog summary](bug-drain-K21.md) was made during a copy.
The deletion of revived buckets still waited for every epoch.

Once a copy has marked its last record, the backlog holds every record that the peer may lack, so a shard now summarizes it from then on. The summary names the peer's incarnation,
and the control group does not take one from before the copy for it. A revived bucket is deleted as soon as DeleteBucket would be permitted.
One that has objects is reported as `BucketRevived` only after the drain, as before, because those objects may come from a backup.

On real processes, in one run of each case, 25 s after the return: the empty bucket was deleted, the revived one was gone, and the 6 due keys had expired.
The 6 keys that unshipped uploads had saved remained, and the bucket of the lost body answered 503.
[Versioned buckets on the lost body's shard](bug-drain-K21-versioned.md) wait for the repair delay.
