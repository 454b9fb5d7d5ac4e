# outside-12: an empty storage class is refused

- Class: PROMISE
- State: open
- Found by: an independent test
- Test: `TestEmptyStorageClassSelectsTheDefault` (test/simulation)
- Cost: none
- Known issue: An upload or a copy with an empty `x-amz-storage-class` header gets 501. Configure the client with the class `STANDARD`.

PutObject, CreateMultipartUpload and CopyObject with boto3's `StorageClass=""` got 501. MinIO stores such an object as `STANDARD`.

**Cause.** The list of supported headers in internal/s3/operations.go accepts only the value `STANDARD`.

No fix was attempted.
