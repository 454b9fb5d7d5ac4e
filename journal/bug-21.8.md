# 21.8: `compact` left purged keys and a deleted bucket's uploads on disk, and an unreadable pack blocked erasure

- Class: SECURITY
- State: open
- Found by: a review of storage
- Test: `TestCompactErasesPurgedKeysFromTheDrainLog` (internal/tools/simulation)
- Cost: a pack whose manifest was discarded needs a scan of the rows when it is rewritten
- Known issue: If a drain listed a key, its name stays on disk until the retention ends, even after a purge and a successful `compact`.

Two of the three parts are fixed:

- An error of one pack ended the shard's erasure. `compact`, and an erasure that is overdue, now discard a manifest that cannot be trimmed
  (`TestCompactErasesDespiteUnreadablePack`, `TestErasureMeetsItsDeadlineDespiteUnreadablePack`).
- `compact` did not run the task that aborts a deleted bucket's uploads. It now does (`TestCompactErasesOpenUploadOfDeletedBucket`).

Purged keys stay in the drain log. The fix needs a shard command of cluster version 3; `ErasePurgedKeys` of commit 64c2604 is one, and was not ported for lack of time.
