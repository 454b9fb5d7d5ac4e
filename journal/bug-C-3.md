# C-3: DeleteBucket of an older bucket is refused for a whole outage

- Class: PROMISE
- State: open
- Found by: a review of the promises
- Test: `TestEmptyBucketCanBeDeletedDuringAnOutage` (test/simulation)
- Cost: none
- Known issue: While the old primary is away, DeleteBucket answers 503 for a bucket that is older than the failover, because it may hold unshipped uploads.

The goal is that an outage blocks no user. Two cases no longer are: a bucket that was [created after the failover](bug-C-3-new-bucket.md), and a bucket without a backlog
on an old primary that still reaches the control group ([drain-K21](bug-drain-K21.md), `TestBucketWithoutBacklogCanBeDeletedWhileTheLinkIsCut`).

For the rest, refusing is the only safe answer. Take two histories: in one the old primary acknowledged an upload just before it failed, and in the other it did not. Replication is
asynchronous, so the new primary and the control group have the same state in both. The right answer is 409 in the first and 204 in the second, and only 503 is wrong in neither.

| Option | Why not |
|---|---|
| Delete, and discard what drains in | It loses an acknowledged upload |
| Delete, and retain what drains in | The upload is gone for its user, and for good after the retention period. DeleteBucket is no write to that object, so it does not supersede it |
| Delete, and bring the bucket back if objects drain in | It undoes an acknowledged deletion. Another user may have taken the name, and revocations sent to that name would miss the objects, which may be public |
| Trust the last reported backlog | It is older than the last acknowledgement |
| Record each bucket's first write in the control group | It helps only a bucket that was never written, and makes that write wait for another site |

The refusal has no effect and can be repeated. An operator who knows that the old primary will not return ends it with `rebuild --write-off`.
