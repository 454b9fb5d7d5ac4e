# fix18-01: after a forced failover, a deleted bucket returned under its name with public objects

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for C-3-new-bucket
- Test: `TestSkippedEpochsHoldUpEveryOlderBucket` (internal/control)
- Cost: after a forced failover, DeleteBucket of a new bucket waits for the other cluster, as in 1.1.0

A public bucket was created while the standby was down. The standby was forced, and a user created, emptied and deleted a bucket of the same name. When the old primary returned, its bucket took that name, and anonymous clients read its 10 objects.

[C-3-new-bucket](bug-C-3-new-bucket.md) allowed that deletion, because no earlier epoch can have written under the new bucket's ID. But the merge renames and blocks the replaced group's bucket only while its name is taken.

While a skipped epoch is undrained, DeleteBucket now ignores the epoch of a bucket's creation. It needs a backlog summary, which a cluster sends only after its merge. Expiry still runs in the new bucket.
