# guards-08: an upload in progress ignored a change of the ownership controls

- Class: SECURITY
- State: fixed
- Found by: an independent test of access control
- Test: `TestProtocol/OwnershipChangeStopsUpload` (test/protocol)
- Cost: an upload whose owner the change affects gets 503 and must be repeated

An upload stored a public grant after `BucketOwnerEnforced` was set, or kept its uploader as the owner after `BucketOwnerPreferred`.

`ReauthorizeWrite` repeated only the policy and ACL check. It now shares `checkAccess` with the first authorization, and refuses a write whose owner would differ.

Its case passes on real processes.
