# fix5-01: a forced primary drops its acknowledged edits after the drain

- Class: LOSS
- State: fixed
- Found by: an independent test of the unreleased fixes
- Test: `TestStableVersionWaitsForTheReconciliationOfAForcedShard` (internal/replication), `TestCopyCarriesAStableKeyEditThatIsCollectedLater` (internal/shard)
- Cost: the returning cluster collects no tombstones of a shard until the forced cluster has reconciled it

This was a gap in the fix for [recovery-01-survivor](bug-recovery-01-survivor.md). A cluster was restarted and forced, and 60 undrained keys were made private on it. Seconds after the drain it served all 60 publicly, while the standby had the edits.

A shard that reconciles drops the key edits that its peer has collected, because the peer's copy should have brought their effect. But a copy carries only the effect of settled edits, and the peer settled these after it had copied the versions.
A restored shard prevents that by reporting no shipped version until it is reconciled. A forced shard held back only its own stable version.

Both now use the same rule. The same loss was possible for an edit that was stable but not yet settled when the copy began, so the copy now settles each key as it marks it. On real processes all 60 keys stay private, and `verify` agrees.
