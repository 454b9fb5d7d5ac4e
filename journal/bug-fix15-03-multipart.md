# fix15-03-multipart: a tag edit with `If-Match` misses an unshipped multipart upload with the same ETag

- Class: SECURITY
- State: open
- Found by: an independent test of the fixes of key edits
- Test: `TestBoundTagEditReachesMultipartUploadWithSameETag` (internal/shard)
- Cost: none
- Known issue: In a versioned bucket during a drain, a tag edit with `If-Match` and a multipart ETag misses an unshipped upload with the same ETag, so a Deny on the new tag does not apply to the current version. Omit the condition, or set the tags again after the drain.

A file was uploaded in parts twice, and the second upload did not ship. After a failover, the owner used `If-Match` to set a tag that the policy denies. After the drain the current version
had the named ETag and the old tag, and was public. A single store would have answered that read with 403.

The fix of [fix11-01](bug-fix11-01.md) introduced this, and no release has it. `selectBoundFlags` restricts the edit for every other version, because a self-copy of a multipart upload has another ETag.
That includes an upload with an equal ETag.
