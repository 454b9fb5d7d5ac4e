# fencing-08: open uploads in buckets that the survivor lacked are aborted

- Class: LOSS
- State: fixed
- Found by: an independent test of fencing
- Test: `TestUnmergedBucketDoesNotCountAsDeleted` (internal/control)
- Cost: none

2 to 4 of 40 uploads got `NoSuchUpload` after the drain. Any unknown bucket with an ID below the catalog revision counted as deleted, and a forced failover raises that revision by 2^32.
`HasDeletedBucket` now asks the catalog's version vector whether it ever had the bucket. The case completes 40 of 40.

Its script stops `b` directly after the first start, and `failover --force` now refuses that cluster for lack of control data. A copy that waits 3 s before the stop completes 40 of 40.
