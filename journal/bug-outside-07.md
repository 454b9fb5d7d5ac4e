# outside-07: no multipart object is imported from a source that ignores `partNumber`

- Class: PROMISE
- State: open
- Found by: an independent test
- Test: `TestWholeObjectIsNotTakenForOneOfItsParts` (internal/importer)
- Cost: none
- Known issue: An import fails every multipart object of a source that ignores `partNumber`, such as Ceph RGW 16, after it has downloaded the whole object once for each part. The error wrongly says that the ETag is not the digest of the bytes; copy these objects with an S3 client.

On Ceph RGW 16.2.15, all six objects with two parts failed. A mock source sent an object of 20 parts 240 times.

**Cause.** `openPart` accepts status 200 for a part, and compares neither `Content-Range` nor the length with the listed size. Each response is stored as a part, and `ErrETagMismatch` is retried.

No fix was attempted.
