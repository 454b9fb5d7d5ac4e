# fix34-02: a later public upload makes a cluster serve revoked bytes that it has denied

- Class: SECURITY
- State: open
- Found by: an independent test of the fix for record6-03
- Test: `TestLaterPublicUploadDoesNotPublishRevokedContent` (internal/tools/simulation)
- Cost: none
- Known issue: If a revocation and a large overwrite have not shipped after a failover and a failback, and a second large, public overwrite has not shipped at a third failover, the new primary serves the first, revoked content until a body arrives. Wait for the drain before the next failover.

Cluster b denied the key because of a pulled private overwrite. After a failback, a public overwrite and another failover, it served the first content anonymously, in 3 of 3 runs. The build before record6-03 does so too.

**Cause.** The denial exists only as the pending offer. The second pull replaces that offer with the public one, and the local record still has its public ACL.

**No fix was built.** The row would have to keep what every replaced offer denied, by its ACL, its tags and its deletion, and authorization would have to check each of them. That changes a stored form and every read during a drain.
