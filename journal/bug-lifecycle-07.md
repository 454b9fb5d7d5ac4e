# lifecycle-07: a plus sign in a copy source names another key

- Class: WRONG
- State: fixed
- Found by: an independent test of lifecycle rules and uploads
- Test: `TestProtocol/PlusInCopySourceIsASpace` (test/protocol)
- Cost: a program that sends an unescaped `+` in a copy source must encode it as `%2B`

A copy from `my+photo.jpg`, the form encoding of `my photo.jpg`, got 404 or the bytes of another key. `parseCopySource` kept `+`, and now decodes it as a space.

Amazon S3 was not tested. Issue 1821 of aws/aws-sdk-js reports that it answers `NoSuchKey` for a key with `+` unless the source is percent-encoded.

Its case passes on real processes.
