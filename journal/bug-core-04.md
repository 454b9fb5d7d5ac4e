# core-04: DeleteBucket orphaned retained copies

- Class: LOSS
- State: fixed
- Found by: an independent test of the core
- Test: `TestCopiesOfADeletedBucketCanBeRestoredAndPurged` (test/simulation)
- Cost: none

After a bucket was deleted, its retained copies could be neither restored nor purged. They are keyed by the bucket's ID, while `restore` and `purge` resolved a live bucket by name.

Both commands and `drain-report --prefix` now accept the name `#ID` that `drain-report` prints for a deleted bucket. `restore` then writes to the bucket in `--to-bucket`.
Refusing DeleteBucket instead would have blocked the owner for seven days with objects that S3 does not show, and would have needed the standby.

The original script was not kept, so no case on real processes was rerun.
