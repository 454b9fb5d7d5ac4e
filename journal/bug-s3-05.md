# s3-05: a grantee cannot read its own uploads

- Class: PROMISE
- State: open
- Found by: a review of the access fixes
- Test: none yet
- Cost: none
- Known issue: In a bucket without ownership controls, a user with an ACL grant cannot read its own uploads, so rclone and restic fail for it. Set `ObjectWriter`.

The fix of 23.3 caused this: the bucket's owner owns every object, and no bucket grant includes reading objects.
