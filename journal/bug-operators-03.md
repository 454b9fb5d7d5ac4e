# operators-03: a session that could only create buckets could create a public one

- Class: SECURITY
- State: fixed
- Found by: an independent test of sessions with boto3
- Test: `TestSessionCreatesABucketOnlyWithSettingsThatItMayChange` (test/operation)

CreateBucket can carry an ACL, ownership controls, tags and object lock. A session policy was asked only for `s3:CreateBucket`, so a session could create
a bucket that everyone may write to, and then fill it anonymously. Each of these settings now also needs the action that sets it on an existing bucket.
