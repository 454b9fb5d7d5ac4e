# followup11-01: a read during an import creates a key with the bytes of a directory object

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix of [import11-02](bug-import11-02.md), which missed it. No release had it
- Test: `TestRequestedNameIsNoAliasOfAnotherKey` (internal/importer)
- Cost: a read does not find an unlisted key whose name ends in `__XLDIR__`

The bucket's policy denied `private/*`. While its import from MinIO was open, an anonymous read of `private__XLDIR__` got the bytes of the key `private/`, and one of `deleted__XLDIR__` those of a key that a user had deleted.
Both became keys of the bucket. Only keys that end in a slash were exposed.

**Cause.** MinIO stores the trailing slash of a key as that suffix, and HeadObject accepts either name.

**Fix.** Such a name exists only if it is listed. The case passes on separate processes.

**Independent test.** The original case passes against MinIO.
