# ci-purged-grants: the history checker lacked the rule for grants after a purge

- Class: PROMISE
- State: fixed
- Found by: CI, in one of 1,423 seeded runs
- Test: `TestPurgesAndUploadsAcrossEpochs` (test/simulation)
- Cost: none

A purge and a later private upload drained, and a self-copy with a grant then left the object private. That is the [documented rule](../docs/outage-rules.md#after-the-drain-replaces-a-key).

**Cause.** The checker allowed a self-copy to lose a grant only if an earlier write of the key had given it. It recorded a purge as an ordinary delete.

**Fix.** The history marks purges. The checker allows the loss if a purge and a later upload both belong to earlier epochs, the purge may have drained within the window, and the copy names no ETag. A first version lacked the order, the purge's own window and the ETag, so it could have hidden a lost grant.
