# 21.8: `compact` left purged keys and a deleted bucket's uploads on disk, and an unreadable pack blocked erasure

- Class: SECURITY
- State: fixed
- Found by: a review of storage
- Test: `TestCompactErasesPurgedKeysFromTheDrainLog` (test/simulation)
- Cost: a pack whose manifest was discarded needs a scan of the rows when it is rewritten; purged keys leave `drain-report --list`; while a shard retains an epoch, each erasure (four per deadline) reads its drain logs and purge history; not measured

- An error of one pack ended the shard's erasure. `compact`, and an erasure that is overdue, now discard a manifest that cannot be trimmed
  (`TestCompactErasesDespiteUnreadablePack`, `TestErasureMeetsItsDeadlineDespiteUnreadablePack`).
- `compact` did not run the task that aborts a deleted bucket's uploads. It now does (`TestCompactErasesOpenUploadOfDeletedBucket`).
- A purge did not reach the drain log, which kept its keys until the retention ended. From cluster version 3, each erasure looks the logged keys up in the purge history
  and blanks those that a later purge covers, so it also finds purges from before the upgrade. A key stays if it has content or a retained copy again
  (`TestErasureRemovesOnlyPurgedAndUnlistedKeysFromTheDrainLog`, internal/shard).
