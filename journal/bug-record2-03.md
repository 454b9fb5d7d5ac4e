# record2-03: a bucket that was created again undoes the deletes, purges and revocations of a forced primary

- Class: SECURITY
- State: fixed
- Found by: an independent check of recorded client histories
- Test: `TestRecreatedBucketUndoesNoDeleteUnderItsName` (test/simulation)
- Cost: the bucket stays `NAME-recovered-ID`, with public access blocked, even if the forced primary wrote nothing under `NAME`

While `b` was down, `a` deleted `photos`, created it again and took public uploads. `b` was forced, and its users deleted, purged or revoked those keys. After the drain, both clusters served all of them anonymously under `photos`.

The writes on `b` belonged to the old bucket's ID. They left it empty, so the fix of [22.10](bug-22.10.md) deleted it again and gave its name to the new bucket, which had none of them.
A user's own DeleteBucket passed the name on in the same way.

A merged bucket now never changes its name again. One whose name is in use gets the suffix and has public access blocked. If a revived bucket has the name, that one stays, and `status` reports `BucketRevived`.

Returning the name only if the revived bucket has had no write was considered and not built. Tombstones may be collected once the drain has ended, so no shard can prove that it had none without new replicated state.
The test replaces `TestRevivedBucketYieldsItsNameToItsSuccessor`, which required the renaming. On real processes, the three keys answer 403 on both clusters.
