# clients11-02: after a write-off, an import skips a key whose noncurrent version had been removed

- Class: LOSS
- State: fixed
- Found by: independent test of the clients
- Test: `TestWriteOffImportsAgainAKeyWhoseNoncurrentVersionWasRemoved` (test/migration), `TestComparisonAccountsForEveryAbsentVersion` (internal/importer)

Four keys in MinIO each had two versions of 6 MiB. After their import, a `NoncurrentVersionExpiration` rule or a user removed the old ones. The primary lost its disks before the bodies had shipped.
After `failover` and `shard restore --write-off`, all four keys answered 404, the report said `skipped`, and `import close` succeeded, in 4 of 4 runs. Without the removal, all were imported again.

**Cause.** The tombstone of the removed version ships ahead of the current version's body, and is the key's only record on the standby. `ImportState.addRecord` sets `HasRecord` for it, so the key is
not imported again. `compareKey` calls a key without imported versions `skipped`, which is no failure. Nothing tells the removal of one imported version from a delete that precluded the import.

The test removes the version by its ID, while a slow link holds back both bodies.

**Fix.** From cluster version 5 the tombstone of an imported version has `ContentIsImported`. The peer defers it while the key has no version there and the current one lacks its body. The key then gets 503 during the outage, and is imported again after a write-off.
The comparison no longer excuses every absent version by one removal. An import gives a key's versions consecutive sequence numbers, so each absent one must have its own tombstone. Otherwise the key is `different`, and `import close` refuses.

**Cost.** None measured. A removal that is written off with its key is undone by the new import, like any other write that is written off.

**Open.** A partly shipped key is reported, not completed. A key whose imported versions were all written off beneath a user's upload is `skipped`, as if that upload had come first.

The test no longer waits for the tombstone on the standby, which now never arrives alone. It waits for later uploads instead, and requires the current version where it used to accept a report.

**Independent test.** Removals of named versions are safe, and random removals through failovers gave no false `different`, but other tombstones still shipped alone ([import11-03](bug-import11-03.md), fixed); the changed test is stricter than the old one, and fails without the deferral.
