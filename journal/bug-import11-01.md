# import11-01: an import from SeaweedFS loses the history of a deleted key, and reports success

- Class: LOSS
- State: fixed
- Found by: the fix of [outside-01](bug-outside-01.md); reproduced by an independent test
- Test: `TestComparisonFindsADeletedKeyBeforeALargeDirectory` (internal/importer)
- Cost: one more listing request for each source with named versions, and for each read of an absent key whose name over eight entries extend. From SeaweedFS only, up to 47 for each directory that a page of the comparison enters, and one for each byte below `/` in its marker. Not timed

SeaweedFS 4.18 had `albums.zip`, with two versions beneath a delete marker, and 1,100 keys under `albums/`. The import closed without that key or a line in its report. With 100 keys under `albums/` it was imported.
A bucket of 566 keys with random histories lost one such key too.

**Cause.** SeaweedFS fills a page in directory order, in which `albums/` precedes `albums.zip`, and then sorts it. A page that ends within the directory has a marker above the key, so no later page has it.
The comparison finds an omitted key by ListObjectsV2, which has no deleted keys. The release before it lost live keys this way too.

**Fix.** SeaweedFS keeps a key's versions in the directory `KEY.versions`, and applies a listing's prefix to that name. So a marker can pass two kinds of key: those that extend one of its directories by a byte
below `/`, and its own prefixes. After each page the comparison lists those ranges, searches their pages likewise, and imports the deleted keys that it had not seen. They precede the page's own keys, so no checkpoint passes them.
The search runs if the `Server` header names SeaweedFS, or if the prefix `KEY.versions` returns `KEY`, which no S3 store does. The same prefix finds a single key beside any number of longer names.

**What failed.** HeadObject of SeaweedFS 4.18 does not tell a deleted key from an absent one. Searching every source was rejected by reasoning: each request can make MinIO read a large directory.

The original case passes on real processes with SeaweedFS 4.18.

**Limit.** Behind a proxy that replaces `Server`, nothing identifies SeaweedFS before a page has had a named version. That is [import11-01-proxy](bug-import11-01-proxy.md).
