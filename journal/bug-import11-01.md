# import11-01: an import from SeaweedFS loses the history of a deleted key, and reports success

- Class: LOSS
- State: open
- Found by: the fix of [outside-01](bug-outside-01.md); reproduced by an independent test
- Test: `TestComparisonFindsADeletedKeyBeforeALargeDirectory` (internal/importer), expected to fail

SeaweedFS 4.18 had `albums.zip`, with two versions beneath a delete marker, and 1,100 keys under `albums/`. The import closed without that key or a line in its report. With 100 keys under `albums/` it was imported.
A bucket of 566 keys with random histories lost one such key too.

**Cause.** SeaweedFS fills a page in directory order, in which `albums/` precedes `albums.zip`, and then sorts it. A page that ends within the directory has a marker above the key, so no later page has it.
The comparison finds an omitted key by ListObjectsV2, which has no deleted keys. The release before it lost live keys this way too.

**Not attempted.** After each page, list the prefixes that the marker can have passed: each of its directories, and each key that it extends, followed by a byte below `/`.
That takes up to 47 requests per level and page from every source, and the keys would arrive behind the checkpoint.
