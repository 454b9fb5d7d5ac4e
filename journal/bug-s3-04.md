# s3-04: lifecycle rules bypass a Deny

- Class: SECURITY
- State: open
- Found by: a review of the access fixes
- Test: none yet
- Cost: none
- Known issue: A user who may set lifecycle rules can add rules that abort uploads, or that expire versions once versioning is enabled, although a Deny forbids those actions.

`authorizeExpiry` omits abort rules, and the version action in an unversioned bucket.
