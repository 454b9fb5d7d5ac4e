# outside-02: an import makes deleted objects readable again

- Class: WRONG
- State: fixed
- Found by: independent test with other stores
- Test: `TestListingsReturnEveryEntryOfADeviatingSourceInOrder`, `TestInconsistentSourceIsRefused` (internal/importer)

SeaweedFS 4.09 prints all versions of a page before its delete markers. The import took the document's order for the history, and stored a marker beneath its version or not at all.

**Fix.** A page is grouped by key. If it does not interleave both kinds, a key's versions and markers are merged by `IsLatest` and their dates. For equal dates, a page of one entry gives the next version.
The newest must have `IsLatest`, and HeadObject must agree with it before anything is stored. Otherwise the key fails with the contradiction.

**What failed.** Requiring exactly one `IsLatest` would refuse SeaweedFS 4.09 and 4.18, which set it in every null version. Dates alone do not suffice, because SeaweedFS has whole seconds, and another epochstore's need not follow its order.
SeaweedFS 4.09 also lists null versions without an ETag, which now comes from HeadObject.

**Cost.** One HeadObject per key of a versioned bucket. On SeaweedFS 4.09 one key of 13 failed: it had a marker and a version in one second, beside a key that extends its name, so the short page showed that other key.

**Independent test.** Random histories with null versions and delete markers from MinIO, another deployment and SeaweedFS 4.18 kept their order and revived no key; SeaweedFS 4.09 was not run.
