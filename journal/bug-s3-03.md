# s3-03: a tag name in another case bypasses a Deny

- Class: SECURITY
- State: open
- Found by: a review of the access fixes
- Test: none yet
- Cost: none
- Known issue: A tag name in another case satisfies an Allow on `s3:ExistingObjectTag`, but escapes a Deny on `s3:RequestObjectTagKeys` that does not use `StringEqualsIgnoreCase`.

The fix of 23.4 caused this: `listTagValues` ignores case in an Allow too. An Allow should need the exact name.
