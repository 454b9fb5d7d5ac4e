# 23.4: a Deny on a tag missed a tag whose name differs in case

- Class: SECURITY
- State: fixed
- Found by: a review of access control
- Test: `TestProtocol/TagConditionsIgnoreCase` (test/protocol)
- Cost: none

A `Deny` on `s3:ExistingObjectTag/Classification` missed an object tagged `classification`, because `findValue` compared names exactly.

A tag whose name differs only in case now counts too, but only against the user ([s3-03](bug-s3-03.md)). So
`Classification=public` cannot mask `classification=secret`.

Its case passes on real processes.
