# s3-04: lifecycle rules bypass a Deny

- Class: SECURITY
- State: fixed
- Found by: a review of the access fixes
- Test: `TestProtocol/LifecycleCannotBypassDenyOfAbortsOrVersions` (test/protocol)
- Cost: none

A user who could set lifecycle rules could abort uploads despite a Deny, and add a rule that removes protected versions once versioning is enabled.
`authorizeExpiry` omitted abort rules, and the version action in an unversioned bucket. It now checks each action of each enabled rule.
