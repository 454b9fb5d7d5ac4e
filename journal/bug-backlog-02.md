# backlog-02: one tag edit stalls the drain of a key with many removed versions, and other users' writes fail

- Class: HANG
- State: fixed
- Found by: an independent test of backlogs
- Test: `TestRowsOfACommandAreIndependentOfTheHistory`, `TestPendingOffersOfAKeyAreBounded`, `TestLifetimeIndexFindsTheHighestVersionAtAWrite` (internal/shard), `TestKeyEditIsShippedOnlyAfterItsLastSlice` (internal/replication)
- Cost: a key with over 128 version rows has an index, of which each upload or removal reads one path and rewrites at least a leaf. A restriction of such a key is acknowledged only after a pass over its versions. Needs cluster version 5

2,000 unshipped versions lay beneath 8,000 removed ones, and the new primary had one tag edit. After 150 s and 500 CPU seconds most versions remained, and uploads to another bucket got 500.

Each offer searched for the edit's target through every tombstone. Each removal was also deferred until that target was known, although the receiver had never had its version, and then paged through the others.

Now an index finds the target without the tombstones, and a removal that changes no target merges at once. See [the design](key-history-bounds.md).
The original script drains in 15 s with 13 CPU seconds, and its slowest upload takes 0.2 s.

**Independent test.** A key with 12,000 unshipped versions and 1,300 removals drained correctly while nodes were killed, also across an upgrade, and no sampled version was public once the drain was reported.
