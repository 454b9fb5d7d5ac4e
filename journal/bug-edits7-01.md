# edits7-01: `s3cmd modify` across a switchover publishes an unshipped private upload

- Class: SECURITY
- State: fixed
- Found by: an independent test
- Test: `TestHeaderEditOfS3cmdAcrossASwitchoverPublishesNothing` (test/simulation)
- Cost: for two minutes after an epoch ends, an ACL document that restates the grants which a self-copy of that epoch removed gets 412, even if the drain changed nothing

During an outage, `s3cmd modify` copied public objects of versioned buckets onto themselves, got 503 for its PutObjectAcl, and kept repeating it. Between two attempts the old primary
drained, and the operator switched back to it. The next attempt published 4 of 4 objects that had been overwritten privately or revoked. Without the switchover it got 412.

**Cause.** [Replaced state](replaced-state.md) is local to the cluster whose merge replaced it. The returning primary had the private ACL all along, so it recorded nothing, and the key was settled.

**Fix.** The grants that the self-copy removed ship with its record. The gateway passes the epoch that was active two minutes ago, and the shard refuses a document without a condition that restates the grants of a reset from that epoch or a later, ended one.
If the self-copy has not shipped, there is no such record, which [edits7-02](bug-edits7-02.md) covers.
