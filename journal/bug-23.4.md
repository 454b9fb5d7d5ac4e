# 23.4: a Deny on a tag missed a tag whose name differs in case

- Class: SECURITY
- State: fixed
- Found by: a review of access control
- Test: `TestProtocol/TagConditionsIgnoreCase` (test/protocol)
- Cost: an `Allow` on a tag also matches other spellings of its name

A `Deny` on `s3:ExistingObjectTag/Classification` missed an object tagged `classification`, because `findValue` compared names exactly.

The name in a tag condition now ignores case. If that selects several tags, a `Deny` needs one to match and an `Allow` all, so that
`Classification=public` cannot mask `classification=secret`.

Its case passes on real processes.
