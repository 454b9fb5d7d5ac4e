# guards-03: an unsigned header overrode the digest that a presigned URL pins

- Class: SECURITY
- State: fixed
- Found by: an independent test of access control
- Test: `TestHeaderCannotOverridePresignedDigest` (internal/s3/auth)
- Cost: none

`copyQueryToHeaders` let a header win over the signed parameter of the same name, and `x-amz-content-sha256` and `Content-MD5` may be unsigned.

A header that differs from its parameter now gets 403. The one exception is a URL with `UNSIGNED-PAYLOAD`, where the header can only add a check.

Its case passes on real processes.
