# import11-03: after a write-off, an import still skips a key whose null version had been removed

- Class: LOSS
- State: fixed
- Found by: independent test of the fix of [clients11-02](bug-clients11-02.md). The previous release has it too
- Test: `TestNoTombstoneMergesAheadOfAnImportedKey` (internal/shard)

Each key had a null version beneath two named ones, of 3 MiB each. A user removed the null version, or added a delete marker or a version and removed that again. The primary lost its disks before the bodies had shipped.
All eight such keys answered 404 during the outage and after the write-off, had no version, and were `skipped`, which is no failure.

**Cause.** The peer deferred only a tombstone with `ContentIsImported`. The row that `recordNullRemoval` adds lacks that flag, as does the tombstone of a user's version. Either was then the key's only record.

**Fix.** From cluster version 5 the peer defers every tombstone of a unit that has an imported record, while the key has no version there and the current one lacks its body. The same keys then got 503, and were imported again.

**Cost.** None measured.

**Independent test.** Keys with 1 to 1,100 unshipped and removed delete markers were imported again after a write-off; a key whose marker had shipped before its removal stayed deleted and `skipped`.
