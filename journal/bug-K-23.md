# K-23: after a shard restore from an old seed, an undo can write content older than the deleted one

- Class: WRONG
- State: open
- Found by: reading; a limit of [undo8-01](bug-undo8-01.md)
- Test: `TestUndoAfterShardRestoreWritesNoContentOlderThanTheDeletedOne` (test/simulation, expected failure)

The new primary's shard is restored from a seed that predates a shipped overwrite. The old primary's unshipped delete then drains, and the shard holds the seed's content. No cluster has the deleted content.

**Why it is open.** The shard cannot tell this from a seed whose content is current, in which case its copy is the only one and the undo must restore it. The delete was made before the failover, and its tombstone
does not name the content that it replaced. A fix adds that version to every tombstone, a change of the replicated record that has not been attempted.
