# record7-01: a self-copy loses its grants on an upload that follows a drained purge

- Class: WRONG
- State: open
- Found by: an independent test
- Test: `TestSelfCopySharesAnUploadThatFollowsADrainedPurge` (test/simulation)
- Cost: none
- Known issue: If a purge drains into a cluster, and that cluster is primary in a later epoch within two minutes, a self-copy under the prefix gets 200 but adds no grant, even to an object that was uploaded after the drain. Nothing is exposed. Set the ACL with PutObjectAcl.

**Symptom.** A purge of epoch 1 drains into `b`, which then accepts a private upload under its prefix. After a switchover to `a` and one back, a self-copy with `public-read` succeeds and the object stays private.
Without the purge, or before the switchovers, the object becomes public. The manual limits this check to a drained upload, and says that it does not carry over to the next primary.

**Cause.** `followsRecentPurge` (internal/shard) treats content of any earlier epoch as drained, including content that this cluster accepted after the purge had drained.
