# outside-03: an import drops retentions and legal holds without a report

- Class: SECURITY
- State: fixed
- Found by: independent test with other stores
- Test: `TestSourceMustShowThatItHasNoObjectLock`, `TestTagsAreReadWithoutTheirCount` (internal/importer)

With the documented permissions, the source answered `GET ?object-lock` with 403 and omitted the lock headers. The import took every refusal for "no object lock".

**Fix.** Only 404, 405 and 501 mean that. The comparison repeats the check at its end, which also covers an import that an older release has opened.
Tags had the same mistake (K-8): S3 omits `x-amz-tagging-count` for a key that may not read them. They are now always requested, and a refusal fails the key.

**Cost.** The key needs `s3:GetBucketObjectLockConfiguration`. Each version without tags takes one more request. So that this does not worsen connectors-08, a throttled request is now repeated by itself, not with all downloads of its key.

**Independent test.** The original case passes on real processes, and the check refused no MinIO, SeaweedFS 4.18 or epochstore bucket without object lock.
