# fix11-01: an edit with `If-Match` publishes an unshipped self-copy that has another ETag

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for fix8-01-sibling-edit
- Test: `TestBoundEditOfMultipartUploadGrantsNothingOnSelfCopy` and `TestBoundEditDoesNotReachMultipartUploadWithSameMD5` (internal/shard)
- Cost: during a drain, a bound tag edit of a multipart upload no longer reached an unshipped upload with the same ETag, until [fix15-03-multipart](bug-fix15-03-multipart.md)

After a failover, the new primary made a multipart upload private with a self-copy, which has a plain ETag. After a failback, the first cluster set a public ACL
with `If-Match` and the multipart ETag. The drain left the copy public. A single store would have answered 412. No release has this bug.

A bound edit reached every copy of the upload that it found, whatever its ETag. It also compared only the digests of other uploads, and not whether they were multipart.

A bound edit of a multipart upload now only removes grants from other versions, as one with a date condition does. A bound edit of a plain upload gives no tags to a multipart one.
