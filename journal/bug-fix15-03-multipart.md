# fix15-03-multipart: a tag edit with `If-Match` misses an unshipped multipart upload with the same ETag

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fixes of key edits
- Test: `TestBoundTagEditReachesMultipartUploadWithSameETag` (internal/shard)
- Cost: during a drain, a bound tag edit of a multipart upload writes a key edit, as that of a plain upload does

A file was uploaded in parts twice, and the second upload did not ship. After a failover, the owner used `If-Match` to set a tag that the policy denies. After the drain the current version
had the named ETag and the old tag, and was public. A single store would have answered that read with 403.

The fix of [fix11-01](bug-fix11-01.md) introduced this, and no release has it. It restricted the edit for every other version, because a self-copy of a multipart upload has another ETag.
That included an upload with an equal ETag.

A key edit now records that it found a multipart upload. Its tags and headers reach a version whose MD5 and kind of ETag both match. That MD5 covers every part, so it determines their count.
A self-copy or a plain upload still only loses grants, and no other upload gains any.
