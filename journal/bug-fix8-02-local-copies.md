# fix8-02-local-copies: writes to many drained self-copies store a row for each local self-copy of the key

- Class: HANG
- State: fixed
- Found by: a review of the fix of fix8-02
- Test: `TestRemovedSiblingsAddBoundedRowsForLocalCopies` (internal/shard); `TestUnsettledKeyAdmitsALimitedNumberOfSelfCopies` (test/simulation)
- Cost: applies from cluster version 4; the 33rd self-copy of one unsettled, versioned key in an epoch gets 503

This is [fix8-02](bug-fix8-02.md) with the removals on the cluster that made the later self-copies. With 10 copies on each cluster, the test counts 100 rows.
The stall was not measured on real processes.

No snapshot covers a self-copy of the write's own epoch. Skipping the siblings beneath the highest is unsafe, because its removal may have yet to arrive.
So is skipping a removed self-copy, because a later one may inherit from it. A fix needs one row for each sibling that serves every self-copy.

An attempt let a write store only the row of each epoch's last self-copy, which the earlier ones then read. The test still counted 100 rows, so it was withdrawn.
`settleCopySource` stores them too: siblings that arrive oldest first are each the highest for a time. Both would have to share rows.
A snapshot cannot serve as that row. It would have to take the sibling's late writes, which can replace the registers that a self-copy of the peer needs.

**Fix.** The rows remain quadratic, but each epoch [admits 32 such copies](unsettled-limits.md) of a key, so a pair of epochs has at most 1,024 rows.
