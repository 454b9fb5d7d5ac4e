# admin5-03-backup: after the loss of all five voters, a standby on a backup counts as complete

- Class: LOSS
- State: fixed
- Found by: an independent test of recovery
- Test: `TestOldStandbyIsNotPromotedAfterTheLossOfAllWatermarks`, `TestOldStandbyIsReconciledAfterAForcedFailoverWithoutWatermarks`, `TestIntactStandbyDrainsAfterAForcedFailoverWithoutWatermarks`, `TestForcedFailoverPromotesAnUnreconciledStandby` (test/simulation)
- Cost: if every voter has restarted or lost its disk before `control recover`, or `failover --force` finds no watermark, even an intact standby gets a complete copy, and until then only `failover --force` promotes it

This is the remainder of [admin5-03](bug-admin5-03.md). On real processes, a standby on a backup was promoted automatically and gave 280 wrong answers in one run, including old bytes with status 200.

**Cause.** The watermarks that would expose the backup were lost with the voters, or came from the same backup. The lowest watermark, which replaces them, exposes only empty replicas, and the primary does not ship again what it has shipped.

**Fix.** An old standby cannot be told from an intact one, so both are reconciled like a forced cluster. The standby gets a `ForcedIncarnation`: the primary offers every record again, and the standby applies the collected deletes and keeps its unshipped changes.
`Reconciling` blocks its promotion until every shard reports the end of that. If the primary has lost shards, `shard restore` comes first and keeps what their surviving replicas hold. `failover --force` overrides the block.

A restore now ends at its own incarnation, because a `ForcedIncarnation` can exceed that. The same run on real processes has no wrong answer. Three narrower cases remain open as [admin5-03-forced](bug-admin5-03-forced.md).
