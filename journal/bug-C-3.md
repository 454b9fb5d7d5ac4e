# C-3: DeleteBucket is refused for a whole outage

- Class: PROMISE
- State: open
- Found by: a review of the promises
- Test: `TestEmptyBucketCanBeDeletedDuringAnOutage` (internal/tools/simulation)
- Cost: none
- Known issue: DeleteBucket answers 503 while an epoch is undrained, which lasts as long as the old primary is away.

The brief says that no user may be blocked. But the new primary cannot know that a bucket is empty while the old one may hold unshipped uploads, and a deletion would lose them.
A fix would delete the bucket and retain what drains into it, which needs the evidence for each bucket that [drain-K21](bug-drain-K21.md) lacks too. No fix was attempted.
