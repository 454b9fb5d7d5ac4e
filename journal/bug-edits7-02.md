# edits7-02: a header edit that spans a second failover publishes an unshipped private upload

- Class: SECURITY
- State: open
- Found by: an independent test of the fix for edits7-01
- Test: `TestHeaderEditOfS3cmdAcrossASecondFailoverPublishesNothing` (test/simulation)
- Cost: none
- Known issue: If a client reads a stale ACL or checksum header after a failover, and the old primary is promoted again before the client writes that back, it takes effect on the newer content. `s3cmd modify` in a versioned bucket is exposed for 45 s, unless its copy has shipped. `If-Match`, or a strict bucket, prevents that.

**Cause.** The cluster that takes the write has never shown the stale state to this client, and no merge has replaced anything on it. The request equals that of a client which has read the current state and shares it.

**Why it is open.** The primary could refuse every granting ACL document and self-copy for two minutes after an epoch that gave stale answers has ended. That would also fail the edits of keys that no drain has changed, at every prompt failback.
