# import11-01-proxy: an import from SeaweedFS behind a proxy can lose the history of a deleted key

- Class: LOSS
- State: open
- Found by: an independent test of the fixes, as the rest of [import11-01](bug-import11-01.md). Shown only with a mock
- Test: `TestComparisonFindsADeletedKeyOfAnUnrecognizedSource` (internal/importer), expected to fail
- Known issue: If a proxy replaces the `Server` header of SeaweedFS, and the first pages of the bucket have only `null` versions, an import can omit a key that sorts just before a large directory, above all a deleted one, and still succeed. Import from SeaweedFS directly, or let the proxy pass that header.

The source has the deleted key `albums.zip`, and 1,100 keys under `albums/` that precede versioning. The comparison lacks both entries of that key, and reports no error.

**Cause.** Only a source that is recognized as SeaweedFS is searched for the keys that its marker has passed. Without the header, that takes a listed key with a named version.

**Not attempted.** Searching every source until it is recognized. That would add up to 47 listings for each directory to every import of an unversioned bucket, from any store.
