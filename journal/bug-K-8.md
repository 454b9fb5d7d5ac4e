# K-8: an import skips the history of a key that a user writes or deletes first

- Class: LOSS
- State: open
- Found by: the design of the [import](import.md)
- Test: `TestUploadBeforeTheImportOfItsKeyKeepsTheVersionsOfTheSource` (test/migration, expected failure)
- Known issue: In a versioned bucket, an import skips all source versions of a key that a user writes or deletes first, and reports it as `skipped`. Copy the history of such keys before you retire the source.

The source's versions would have become noncurrent. They stay in the source, and `import close` accepts the key.

**Cause.** A version's position is the number of the write that stored it, so no import can add one beneath the user's.

**Options, none built.** The write could import its key first, as a read does. It would then wait for up to 1,000 downloads and fail while the source is down, and the manual promises that it does not wait.
A range of positions beneath every write would avoid that, but shipping, the stable version and the feed all assume that a shard never issues a version below one that has shipped.
