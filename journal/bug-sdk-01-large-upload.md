# sdk-01-large-upload: HAProxy cannot repeat a large upload that the old primary refuses

- Class: PROMISE
- State: open
- Found by: a review of the fix for sdk-01
- Test: `TestRefusedLargeUploadIsRepeated` (internal/deploy)
- Cost: none
- Known issue: An upload of over 30 kB, or with `Expect`, gets 503 without effect if HAProxy sends it to a running old primary up to 0.5 s after a failover. Repeat it, as the SDKs do.

HAProxy keeps no copy of a body that exceeds its buffer. With presigned uploads of 100 kB, one after another, one failed in each of 8 failovers.

The fix of [sdk-01](bug-sdk-01.md) covers only what HAProxy can repeat. A larger buffer or faster checks would only move the limit. The node would have to relay the request to the other cluster, which was not attempted.
