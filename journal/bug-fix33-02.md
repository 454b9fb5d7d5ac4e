# fix33-02: some refused writes still report the wrong role

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix for ci-16
- Test: `TestRefusedWriteReportsTheClusterThatItRead`, `TestRefusalOfABodyReportsTheCurrentEpoch` (test/simulation)
- Cost: none

At the end of a switchover's forwarding, `InvalidPart` and `BucketNotEmpty` named cluster a although they had read cluster b. A slow part got `BadDigest` with an epoch that had long ended, which was a regression from [ci-16](bug-ci-16.md). Every status was correct.

**Cause.** A completion and the deletion of a bucket read inside the gateway, and did not record the role of that read. A part recorded it, and kept it for a refusal that its body caused.

**Fix.** Both record the role. A refusal no longer uses it once the request has begun to read an object's body.
