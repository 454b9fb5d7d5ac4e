# core-04: DeleteBucket orphans retained copies

- Class: LOSS
- State: open
- Found by: an independent test of the core
- Test: none yet
- Cost: none
- Known issue: After a bucket is deleted, its retained copies can be neither restored nor purged.

`checkEmpty` ignores retained copies, which are keyed by the bucket's ID, while `restore` and `purge` resolve a live bucket by name.
