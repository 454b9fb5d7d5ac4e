# C-3-new-bucket: a bucket created after a failover waited for the old primary

- Class: PROMISE
- State: fixed
- Found by: a review of the promises
- Test: `TestBucketCreatedDuringAnOutageExpiresAndCanBeDeleted` (test/simulation)
- Cost: applies to buckets created from cluster version 3

While the old primary was away, a bucket that had been created on the new one answered DeleteBucket with 503, and its lifecycle rules did not run.

Both tested whether any epoch was undrained. But a bucket has an ID of its own, and no epoch that ended before its creation can have written under that ID.

A bucket that is created while an epoch is undrained now stores the active epoch, and only undrained epochs from that one on hold it up. The numbers that a forced failover
skipped count as part of the epoch before them, so a bucket recovered from the replaced control group still waits.

On real processes, with the old primary stopped, such a bucket's object expired and the bucket was deleted within 2 s of its rule. [C-3](bug-C-3.md) covers older buckets.
