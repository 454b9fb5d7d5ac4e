# tenants-07: a quota refuses an edit in place, and an SSE-C part below the limit

- Class: PROMISE
- State: open
- Found by: an independent test
- Test: `TestQuotaAdmitsAnEditInPlaceWhileVersioningIsSuspended` (test/simulation)
- Cost: none
- Known issue: A bucket with suspended versioning that has reached its quota refuses a self-copy of a `null` version, although that adds nothing. The SSE-C parts of open uploads count with their stored size, which is 0.05% above that of their plaintext.

The self-copy got `403 QuotaExceeded`. So did a third SSE-C part of 3 bytes after two of 5 MiB, under a quota of 10 MiB and 4,000 bytes. The test covers only the self-copy.

**Cause.** `checkQuota` exempts a self-copy only if the bucket never had versioning. The usage of an open upload adds the stored sizes of its parts.

No fix was attempted.
