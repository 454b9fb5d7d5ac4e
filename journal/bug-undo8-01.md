# undo8-01: an undo after a shard restore brings back content that was removed before the failover

- Class: WRONG
- State: fixed
- Found by: reading, confirmed by an independent test
- Test: `TestUndoAfterShardRestoreIgnoresContentRemovedBeforeTheFailover` (test/simulation)
- Cost: each batch of offers carries up to eight versions more

A shard was restored from old disks during a hold period. `drain undo` then restored a key that had been deleted just before the failover, and one that had been deleted minutes earlier
and then uploaded and deleted again in the period. `restore --held` returned content that had been replaced minutes before the failover.

**Cause.** A merge held whatever it removed. In a restored shard that is the seed's content, which can have any age.

**Fix.** While a shard is being restored, a merge holds content only where the peer can lack the copy: if the shard has an unshipped change of it, or if the removal was in the peer's backlog
when its epoch ended. Offers carry the starts of those backlogs. For every other removal of the period the peer has held what was current.

The restored shard therefore no longer gets a second copy of what the peer holds. `TestRestoreAfterFailoverReleasesOnlyHeldCopiesWithoutBodies` relied on those, and now starts from a seed that has held copies.

**Rejected.** Holding nothing during a restore loses the only copy of what the peer's unshipped deletes remove. The peer's stable version cannot replace the backlog's start, because it is stored only when a tombstone is collected.

**Limits,** from reading. If the seed predates an overwrite that shipped, and an unshipped delete follows, the copy has the seed's older content. A change that was unshipped in the seed counts as unshipped.
A cluster that reconciles after a forced failover holds as before, because its peer may run on a backup.
