# K-23: after a shard restore from an old seed, an undo can write content older than the deleted one

- Class: WRONG
- State: fixed
- Found by: reading; a limit of [undo8-01](bug-undo8-01.md)
- Test: `TestUndoAfterShardRestoreWritesNoContentOlderThanTheDeletedOne` (test/simulation)
- Cost: none in the size of a record; 12 bytes of a tombstone that were zero now compress less well

The new primary's shard is restored from a seed that predates a shipped overwrite. The old primary's unshipped delete then drains, and the shard holds the seed's content. No cluster has the deleted content.

**Cause.** The shard could not tell this from a seed whose content is current, in which case its copy is the only one and the undo must restore it.

**Fix.** From cluster version 5, the tombstone of a `null` version names the version that it replaced. A restored shard does not hold content that precedes that version, if that had shipped.
The version takes the bytes of the MD5, which every record encodes, so that neither deletes nor offers grow.

**Rejected.** Holding nothing unless the seed has all that the peer had shipped. Few backups do, and the undo would lose every key whose content had not changed.

**Rest.** [K-23-unshipped-upload](bug-K-23-unshipped-upload.md).
