# fixes12-03: an import from SeaweedFS omits live keys, and closes with success

- Class: LOSS
- State: fixed
- Found by: an independent test of the fixes, that of [import11-01](bug-import11-01.md). Release 5a4f9e05 has it too
- Test: `TestComparisonFindsEachLiveKeyOfASkippedDirectoryOnce` (internal/importer)
- Cost: the comparison keeps the names of the skipped keys in memory until it ends. Not measured

A versioned bucket of SeaweedFS 4.18 had 1,100 keys in `albums/` and 1,000 in `albums-old/`, and each tenth was deleted. `import status --wait` and `import close` succeeded, but 820 of the 900 live keys of `albums-old/` were missing.

**Cause.** The marker of ListObjectVersions passes `albums-old/`. The search of the skipped ranges listed those keys, but kept only the deleted ones, and left the others to ListObjectsV2.
That listing is incomplete too once a page has met delete markers: it lacked 1,010 of 1,980 live keys. The mock's was complete.

**Fix.** The search returns every key that the marker has passed. The comparison remembers their names, so that ListObjectsV2 does not add them again. Without that, the tester's trial counted 4,895 lines for 4,849 keys.

The original case passes on real processes with SeaweedFS 4.18: no key is missing. A bucket of 4,849 keys with colliding names, which had lost 248, is complete too, with one line for each key.

**Limit.** [import11-01-proxy](bug-import11-01-proxy.md) applies to these keys too: behind a proxy that replaces `Server`, the search starts at the first page with a named version.
