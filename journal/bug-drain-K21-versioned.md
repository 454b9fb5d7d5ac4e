# drain-K21-versioned: a lost body in a complete copy stops expiry in versioned buckets

- Class: HANG
- State: open
- Found by: an independent test of the fix for drain-K21
- Test: `TestLostBodyInACompleteCopyDoesNotBlockVersionedExpiry` (internal/tools/simulation)
- Cost: none
- Known issue: After a forced failover of a restarted cluster, a lost body in the other cluster stops lifecycle expiry in older versioned buckets on its shard, until that object is deleted or uploaded again.

This remains of [drain-K21-forced](bug-drain-K21-forced.md). The survivor may run on a backup, so its versioned buckets [must not expire](bug-lead4-unreconciled-expiry.md) before the shard is reconciled.
Reconciliation starts when the complete copy ends, and the lost body keeps that copy from ending. Other shards, unversioned buckets and DeleteBucket do not wait.

Letting the summary release these buckets loses data: the test's current version then expires beneath a stale one.
Reconciling during the copy was considered and not attempted. It drops stable key edits because the copy has brought their effects, and it adopts the peer's stable version,
below which the lost record would count as collected if its disk returned. Both steps would have to exempt the keys that remain in the copy.

`epochstore verify --bodies` names the lost objects.
