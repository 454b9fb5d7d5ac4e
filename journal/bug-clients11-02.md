# clients11-02: after a write-off, an import skips a key whose noncurrent version had been removed

- Class: LOSS
- State: open
- Found by: independent test of the clients
- Test: `TestWriteOffImportsAgainAKeyWhoseNoncurrentVersionWasRemoved` (test/migration)
- Known issue: If a lifecycle rule or a user removes one imported version, and the key's other versions are then written off, the import reports the key as `skipped` and closes without its current object. After a write-off, check the `skipped` keys before you retire the source.

Four keys in MinIO each had two versions of 6 MiB. After their import, a `NoncurrentVersionExpiration` rule or a user removed the old ones. The primary lost its disks before the bodies had shipped.
After `failover` and `shard restore --write-off`, all four keys answered 404, the report said `skipped`, and `import close` succeeded, in 4 of 4 runs. Without the removal, all were imported again.

**Cause.** The tombstone of the removed version ships ahead of the current version's body, and is the key's only record on the standby. `ImportState.addRecord` sets `HasRecord` for it, so the key is
not imported again. `compareKey` calls a key without imported versions `skipped`, which is no failure. Nothing tells the removal of one imported version from a delete that precluded the import.

The test removes the version by its ID, while a slow link holds back both bodies.
