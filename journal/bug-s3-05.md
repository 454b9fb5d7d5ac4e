# s3-05: a grantee cannot read its own uploads

- Class: PROMISE
- State: fixed
- Found by: a review of the access fixes
- Test: `TestProtocol/GranteeOwnsItsUploads` (test/protocol)
- Cost: in a bucket that has had a policy and has no ownership controls, a user who loses `WRITE` also loses its objects

rclone and restic failed for a user with an ACL grant, because they read what they upload. The first fix of [23.3](bug-23.3.md) gave every object to the bucket's owner, and no bucket grant includes reading objects.

Without ownership controls, an uploader with `WRITE` owns its object again. That gives it nothing new, because `WRITE` already lets it set any tags and grants in the upload.

A record of 1.1.0 does not say whether an ACL or a policy allowed its upload. In a bucket that has never had a policy it was the ACL, and the stored owner always counts. In any other, it counts while that user has `WRITE`.

On real processes, restic and rclone back up and check their files with only `READ` and `WRITE` on the bucket.
