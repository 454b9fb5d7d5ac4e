# clients11-03: `drain undo` restores keys that were deleted in the source of an import

- Class: WRONG
- State: fixed
- Found by: independent test of the clients
- Test: `TestUndoRestoresNoKeyThatWasDeletedBeforeItsImport` (test/migration)

Twenty keys beneath delete markers were imported from MinIO while the link was cut. After a failover and the drain, `drain undo` restored all of them beside the one key that a user had deleted,
and the bucket's policy served them anonymously, in 2 of 2 runs. If the import had shipped before the failover, it restored only the user's key.

**Cause.** `holdMarker` records each drained delete marker as one of the hold period, also one with `ContentIsImported`. `FindUndoSource` passes that marker, and takes the imported version
beneath it for content from before the failover, because it has the epoch of the import.

The test does the same with one key.

**Fix.** `FindUndoSource` ends its search at an imported delete marker, held or not. This is a read, so it also covers markers that an older release has held, and no format changes.

**Independent test.** The original case passes on real processes, and a review of the change found no other way to cause it.
