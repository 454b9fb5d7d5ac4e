# lead5-02: the repeated deletion of a revived bucket undid a later CreateBucket or setting

- Class: LOSS
- State: fixed
- Found by: an independent review of failover
- Test: `TestRepeatedDeletionUndoesNoLaterChange` (internal/control), `TestRevivedBucketIsKeptAfterALaterCreateBucket` (test/simulation)
- Cost: after a forced failover, the first CreateBucket for each existing bucket takes a second control command

A forced primary acknowledged a CreateBucket or a policy for a bucket whose deletion it had missed. The merge removed the policy, and the bucket was deleted after the drain. Only objects and open uploads kept it, and a CreateBucket for an existing bucket left no record.

The merge now carries the history of the catalog that has the deletion. A setting outside that history stays and keeps the bucket, as does one that follows the merge. Public access is still blocked.
The first CreateBucket after a forced failover is recorded like a setting, from cluster version 3. The control group refuses the repeated deletion if such a change arrives while it runs.

On real processes, a bucket with a later CreateBucket and one with a later policy both answered 404 before the fix. Now both stay, the second with its policy, and an untouched one is still deleted.

An independent test found that a CreateBucket which gets 409 `BucketAlreadyOwnedByYou` keeps the bucket too, although a refused write otherwise has no effect. That stays: the answer tells its client that the bucket exists, and rclone treats it as success.
