# unknown-subresource: a newer S3 operation gets the answer of another one

- Class: WRONG
- State: fixed
- Found by: a probe with newer SDKs
- Test: `TestEveryOperationOfTheS3ModelIsServedOrRefused`, `TestOperationThatIsNewerThanTheModelIsRefusedByItsID` (internal/s3)

GetPart returned the ListParts document as the part's bytes. GetBucketDefaultStorageClass got the listing of the bucket, and ListDirectoryBuckets that of all buckets.

**Cause.** A read ignores unknown query parameters, because web pages add their own. The list of those that select an operation was written by hand, and was older than the SDKs.

**Fix.** The three get 501. `scripts/list-s3-operations` generates a request for each of the 115 operations of the SDK for JavaScript, whose model was the newest
available (botocore 1.43 lacks GetPart). The test requires each to reach its own handler or get 501. An `x-id` that names an unserved operation gets 501 too.

**Limit.** A future read operation that has a new subresource and no `x-id` is answered as GetObject or ListObjects until the list is generated again.
Refusing every unknown parameter would break `?v=2` and `?download`.
