# s3-02: BucketOwnerPreferred returns objects to their uploader

- Class: SECURITY
- State: fixed
- Found by: a review of the access fixes
- Test: `TestProtocol/OwnershipControlsTransferNoObject` (test/protocol)
- Cost: none

Without ownership controls, a record named its uploader although the bucket's owner owned it. `BucketOwnerPreferred` and `ObjectWriter` then put that name in force, also for an upload with `bucket-owner-full-control`.

`SelectOwner` now stores the owner that is in force at the upload. As in Amazon S3, both settings keep the owner that an object got then. For an object of 1.1.0 that is its uploader, whom the upgrade step for [23.3](bug-23.3.md) restores on purpose.
