# fix2-02: An edit on a cluster that was forced from a backup undoes the delete of a version

- Class: WRONG
- State: fixed
- Found by: an independent test of the unreleased fixes
- Test: `TestForcedShardAppliesACollectedDeleteAfterShippingAnEditOfItsVersion` (internal/shard)
- Cost: none

This was a gap in the fix for [recovery-01-survivor](bug-recovery-01-survivor.md). The forced cluster kept serving up to 40 of 60 deleted versions after the drain, while the other answered 404.

A forced shard ships while it reconciles. Its peer merged the edit into the tombstone that it assumes for a missing record, and stored that row after its copy had passed the key.
`FindCollected` reported only keys without a row, so the delete reached the forced shard by neither path.

`FindCollected` now also reports a key whose tombstone is at or below the stable version, which a collection could remove at any time. On real processes, all 60 answered 404 on both clusters.
