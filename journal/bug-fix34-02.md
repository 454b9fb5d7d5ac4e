# fix34-02: a later public upload makes a cluster serve revoked bytes that it has denied

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for record6-03
- Test: `TestLaterPublicUploadDoesNotPublishRevokedContent` (test/simulation), `TestCeilingEndsWithTheBodyAndIsCollected` (internal/shard), the property `denial` of `TestSearch` (test/keysearch)
- Cost: after a public, a private and another public upload, other users get 403 until the last body arrives

Cluster b denied the key because of a pulled private overwrite. After a failback, a public overwrite and another failover, it served the first content anonymously, in 3 of 3 runs. A later test (fix38-01) showed it on the standby too.

**Cause.** The denial existed only as the pending offer. The second pull replaced that offer with the public one, and the local record still had its public ACL.

**Fix.** From cluster version 4, the [access ceiling](access-ceiling.md) keeps what each missing version denied until the shown version reaches it, in either role.
