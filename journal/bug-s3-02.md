# s3-02: BucketOwnerPreferred returns objects to their uploader

- Class: SECURITY
- State: open
- Found by: a review of the access fixes
- Test: none yet
- Cost: none
- Known issue: Setting `BucketOwnerPreferred` gives uploaders control of objects that they had uploaded with `bucket-owner-full-control`.

`SelectOwner` honours that ACL only if the bucket already has the setting, but `GetEffectiveOwner` applies it to earlier uploads.
