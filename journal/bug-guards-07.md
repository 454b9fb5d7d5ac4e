# guards-07: a presigned PUT with a signed Content-Length stored a body of any size

- Class: SECURITY
- State: fixed
- Found by: an independent test of access control
- Test: `TestProtocol/PresignedLength` (test/protocol)
- Cost: none

The signature covered `Content-Length`, but the HTTP parser prefers `Transfer-Encoding`, so the size was unknown and unchecked.

`openBody` refuses a request with both, unless it is aws-chunked with the same `x-amz-decoded-content-length`, which is enforced. An unsigned
`x-amz-content-sha256: STREAMING-*` on a presigned URL could make the object shorter than the signed length, and is refused too.

Its case passes on real processes.
