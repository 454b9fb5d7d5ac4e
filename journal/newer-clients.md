# What newer clients expect

| Failure | Cause | Change |
|---|---|---|
| The CRT cannot download an empty object | It reads `ActualObjectSize` from the 416 | Errors carry Amazon's further elements. A copy's error names no key, because it may concern the source |
| OpenTofu cannot set lifecycle rules | 501 for a header that asks for nothing | Each request header of botocore's model that got 501 was checked for a neutral value. The transition size is stored, because the provider polls until it reads it back |
| `mc watch` reports a wrong secret key | minio-go sorts a query by name only, and `events` repeats | That order is one more canonical form. The call then gets 501, where it would have been answered as a listing |
| A checksum on CreateMultipartUpload gets `BadDigest` | It was compared with the empty request body | It is stored with the upload and compared at the completion. Ignoring it would break the rule that a checksum is enforced or refused. MinIO's batch replication itself was not run |
| An unused connection gets a 400 | fasthttp calls the error handler for a first read that times out | The connection is closed without a response |

**Wrong guess.** The order of grants was reported as differing from Amazon's. Ceph's s3-tests compare grants in order and expect a group first, but programs written for Amazon rely on the owner being first, as it is here. The order stays, with a test.

**New policy actions wait for cluster version 4.** A node parses a policy when it applies the command, so an older one would refuse what a newer one stored.
