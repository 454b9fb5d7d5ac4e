# sdk-01-large-upload: HAProxy cannot repeat a large upload that the old primary refuses

- Class: PROMISE
- State: open
- Found by: a review of the fix for sdk-01
- Test: `TestRefusedLargeUploadIsRepeated` (internal/deploy)
- Cost: none
- Known issue: An upload of over 30 kB, or with `Expect`, gets 503 without effect if HAProxy sends it to a running old primary just after a failover: for up to 0.5 s if the node is near, 1.8 s at a round trip of 200 ms, and 2.5 s at 400 ms. Repeat it, as the SDKs do.

HAProxy keeps no copy of a body that exceeds its buffer. With presigned uploads of 100 kB, one after another, one failed in each of 8 failovers.

The windows for distant nodes were measured before the fix of [fix24-01](bug-fix24-01.md). After it, two failovers at 400 ms refused uploads for up to 1.4 s.

The fix of [sdk-01](bug-sdk-01.md) covers only what HAProxy can repeat. A larger buffer or faster checks would only move the limit. The node would have to relay the request to the other cluster, which was not attempted.
