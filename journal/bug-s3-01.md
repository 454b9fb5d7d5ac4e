# s3-01: a concurrent bucket change reverts a revocation

- Class: SECURITY
- State: fixed
- Found by: a review of the access fixes
- Test: `TestConcurrentChangeDoesNotUndoARevocation`, `TestConcurrentChangesDoNotCombineGrantsWithDisabledACLs`, `TestSwitchoverDropsAbandonedBucketChange` (test/simulation), `TestDeletionDoesNotOutlastTheRevocationOfItsPermission` (internal/control)
- Cost: none. The order is enforced from cluster version 3

A change that was authorized just before the owner revoked that right committed after the revocation, and undid it: in 10 of 20 rounds at 0cf10cc, and in 19 of 20 once the fix of [late-policy](bug-late-policy.md) repeated outdated submissions.

Each submission is now authorized against the configuration of its origin, and commits only if its bucket has not changed since. Three gaps of the same kind are closed too:

| Gap | Fix |
|---|---|
| DeleteBucket ignored its origin | `BeginBucketDeletion` is outdated by any change of the bucket |
| `BlockPublicPolicy`, `BucketOwnerEnforced` and the check for a reused user name were evaluated once | They are preconditions of each submission |
| A change that a switchover held was submitted in the next epoch after its client had gone | It is dropped, like an object write |
