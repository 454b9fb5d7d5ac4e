# runbook-05: a rotation of the authority ends while the nodes have the old S3 certificate

- Class: PROMISE
- State: open
- Found by: an independent test
- Test: `TestRotationOfTheAuthorityWaitsForTheS3Certificate` (test/operation)
- Cost: none
- Known issue: `certificates rotate finish` and `check` do not examine the certificate of the S3 port. Copy `s3.crt` and `s3.key` to every node after `reissue`, or clients with the final `ca.crt` cannot connect.

After `reissue`, every file except `s3.crt` and `s3.key` was copied to the nodes. `finish` and `check` succeeded, and a client with the final `ca.crt` failed to verify 6 of 6 nodes.

**Cause.** `handleGetAuthorityUse` examines only the transport's certificate.

No fix was attempted.
