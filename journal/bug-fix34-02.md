# fix34-02: a later public upload makes a cluster serve revoked bytes that it has denied

- Class: SECURITY
- State: open
- Found by: an independent test of the fix for record6-03
- Test: `TestLaterPublicUploadDoesNotPublishRevokedContent` (internal/tools/simulation)
- Cost: none
- Known issue: After a failover and a failback while a large private overwrite is unshipped, a second large, public overwrite can make the cluster that had denied the key serve its first, revoked or deleted content again until a body arrives, as the standby or after another failover. Wait for the drain before a failback.

Cluster b denied the key because of a pulled private overwrite. After a failback, a public overwrite and another failover, it served the first content anonymously, in 3 of 3 runs. The build before record6-03 does so too.

A later test (fix38-01) showed it on the standby too, without the third failover, in 3 of 3 runs. It also found a regression from [record6-03](bug-record6-03.md): a row whose offers have merged stays enforced
until it is collected, so a standby can answer 200, 403 and 200 again where it answered 200 throughout. That serves nothing that it did not serve before, so the fix was kept. The expected-failure test covers only the first case.

**Cause.** The denial exists only as the pending offer. The second pull replaces that offer with the public one, and the local record still has its public ACL.

**No fix was built.** The row would have to keep what every replaced offer denied, by its ACL, its tags and its deletion, and authorization would have to check each of them. That changes a stored form and every read during a drain.
