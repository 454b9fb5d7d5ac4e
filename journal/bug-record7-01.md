# record7-01: a self-copy loses its grants on an upload that follows a drained purge

- Class: WRONG
- State: fixed
- Found by: an independent test
- Test: `TestSelfCopySharesAnUploadThatFollowsADrainedPurge` (test/simulation)
- Cost: none

**Symptom.** A purge of epoch 1 drains into `b`, which then accepts a private upload under its prefix. After a switchover to `a` and one back, a self-copy with `public-read` succeeds and the object stays private.
Without the purge, or before the switchovers, the object becomes public. The manual limits this check to a drained upload, and says that it does not carry over to the next primary.

**Cause.** The check treated content of any earlier epoch as drained, including content that this cluster accepted after the purge had drained.

**Fix.** The shard stores the epoch in which the purge merged. Only content that the other cluster accepted up to that epoch counts as drained.
