# s3-03: a tag name in another case bypasses a Deny

- Class: SECURITY
- State: fixed
- Found by: a review of the access fixes
- Test: `TestProtocol/TagInAnotherCaseGrantsNothing` (test/protocol)
- Cost: unlike in Amazon S3, an `Allow` needs the exact name of a tag

A policy reserved the tag `scan` with a Deny on `s3:RequestObjectTagKeys`, and published objects with `scan=clean`. An uploader set `SCAN=clean`, which the first fix of [23.4](bug-23.4.md) accepted for `scan`.
The same tag escaped a Deny with `StringNotEquals` or `Null`.

A condition is now evaluated for the exact name, and again for each tag whose name differs only in case. A Deny needs one of those results and an Allow all, so no policy allows more than it did in 1.1.0.
