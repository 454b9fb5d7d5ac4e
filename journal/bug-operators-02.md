# operators-02: the audit entries of S3 users had no address in a default deployment

- Class: PROMISE
- State: fixed
- Found by: an independent test of the audit log behind HAProxy, on a deployment of `init`
- Test: `TestFailedBucketChangesAreAuditedUpToALimitForEachUser` (test/operation)

The entry took the address that policies use, which is unknown unless `s3.trusted_proxies` is set. `dev up` sets it, and `init` does not.
The entry now falls back to the address of the connection.
