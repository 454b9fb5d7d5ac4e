# open10-01: an unreachable standby's tombstone made an import skip its key

- Class: LOSS
- State: fixed
- Found by: an independent test of the import, and reproduced on separate processes
- Test: `TestImportWaitsForAStandbyThatMayHaveTombstones` (test/migration)
- Cost: an import cannot be opened while a shard of the standby is unavailable. An open import continues as before

A key was uploaded and deleted before the import. The primary collected the tombstone, and the standby stopped before it had. `import start` succeeded.
The standby then kept that tombstone for the import. After a failover the key was skipped, and the import completed without the source's object.

**Cause.** The check of [import9-01](bug-import9-01.md) discarded the error of its read from the standby.

**Fix.** `import start` is refused unless every shard of both clusters answers within 5 s that it has no record of the bucket.

**Rejected.** Letting the standby collect the tombstones from before the opening needs each shard's stable version in the import, which travels in every configuration.
The primary cannot prove that a bucket never had a tombstone either, because a collection leaves no row of the bucket.
