# presigned-whitespace: a presigned upload with whitespace around a metadata value gets 403

- Class: PROMISE
- State: fixed
- Found by: a review of the access fixes
- Test: `TestPresignedMetadataMayHaveSurroundingWhitespace` (internal/s3/auth)
- Cost: none

The fix of [guards-03](bug-guards-03.md) refuses a header that differs from the query parameter of the same name. HTTP trims the header and nothing trims the parameter, so a value with a trailing space always differed.
Both are now compared without surrounding whitespace.
