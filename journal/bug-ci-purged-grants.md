# ci-purged-grants: the history checker lacked the rule for grants after a purge

- Class: PROMISE
- State: fixed
- Found by: CI, in one of 1,423 seeded runs
- Test: `TestPurgesAndUploadsAcrossEpochs` (test/simulation)
- Cost: none

A purge and a later private upload drained, and a self-copy with a grant then left the object private. That is the [documented rule](../docs/outage-rules.md#after-the-drain-replaces-a-key).

**Cause.** The checker allowed a self-copy to lose a grant only if an earlier write of the key had given it. It recorded a purge as an ordinary delete.

**Fix.** The history marks purges. The checker allows the loss after a purge and an upload that both belong to earlier epochs, within the same window as before.
