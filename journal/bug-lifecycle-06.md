# lifecycle-06: a wrong checksum in an HTTP trailer is ignored

- Class: WRONG
- State: fixed
- Found by: an independent test of lifecycle rules and uploads
- Test: `TestProtocol/HTTPTrailerIsNotIgnored` (test/protocol)
- Cost: a correct checksum in an HTTP trailer is refused too

A chunked PUT with a wrong `x-amz-checksum-crc32` in its HTTP trailer replaced the object. Only headers and aws-chunked trailers were read.

A checksum or `Content-MD5` in an HTTP trailer now gets 400: before the body if the `Trailer` header declares it, and otherwise before the commit.

Its case passes on real processes.
