# review-05: CreateBucket answered 404 beside a DeleteBucket

- Class: WRONG
- State: fixed
- Found by: a review of the code
- Test: `TestCreateBucketBesideDeleteBucketIsNeverNotFound` (test/simulation)
- Cost: none

8 of 408 CreateBucket requests got `NoSuchBucket`. A repeated creation reads the existing bucket to compare its ACL, and passed on the error if that had just been deleted.

The creation now starts again, and gets 503 after four such attempts. If another user has taken the name meanwhile, it gets `BucketAlreadyExists`.

Its case passes: 0 of 5,386 requests got 404.
