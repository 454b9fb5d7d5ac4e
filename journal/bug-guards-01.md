# guards-01: a revoked key still changed a bucket's settings

- Class: SECURITY
- State: fixed
- Found by: an independent test of access control
- Test: `TestProtocol/RevokedKeyChangesNoSetting` (test/protocol)
- Cost: a submission's `Origin` also holds the access key ID

A client held a PutBucketPolicy open, and finished it 70 s after `user revoke` had returned. Only object writes checked the key again.

Every bucket change now carries a `Requester`. The submitter checks its key and permissions against the configuration that becomes the submission's `Origin`, on every attempt.
From cluster version 3 the control group refuses the entry if the key is gone (`TestRevocationIsOrderedWithBucketChanges`), or if the bucket has changed since.

Its case passes on real processes.
