# drain-K21-versioned: a lost body in a complete copy stops expiry in versioned buckets

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for drain-K21
- Test: `TestLostBodyInACompleteCopyDoesNotBlockVersionedExpiry`, `TestContentThatALostBodyReplacesCanBeRestored` (test/simulation)
- Cost: reads of the lost body's key fail on the survivor too, instead of returning older content

This remains of [drain-K21-forced](bug-drain-K21-forced.md). The survivor may run on a backup, so its versioned buckets [must not expire](bug-lead4-unreconciled-expiry.md) before the shard is reconciled.
Reconciliation starts when the complete copy ends, and the lost body keeps that copy from ending. Other shards, unversioned buckets and DeleteBucket do not wait.

Letting the summary release these buckets loses data: the test's current version then expires beneath a stale one.
Reconciling during the copy was considered and not attempted. It drops stable key edits because the copy has brought their effects, and it adopts the peer's stable version,
below which the lost record would count as collected if its disk returned. Both steps would have to exempt the keys that remain in the copy.

**Fix.** From cluster version 4, the copy after a forced failover ships a body that has been unreadable for the repair delay as a lost body, as after `--write-off`. The copy ends, the shard is reconciled, and expiry resumes.
The sender keeps its fragments, so both clusters repair the body if they return. `status` reports `LostBodies`, and `epochstore verify --bodies` names the objects.

A restore or a rebuild still needs `--write-off`. It has that remedy, and without an undrained epoch nothing would hold the seed's older content, which may be the key's last readable one.
