# K-23-unshipped-upload: after a shard restore from an old seed, an unshipped upload leaves the seed's content held

- Class: WRONG
- State: open
- Found by: the rest of [K-23](bug-K-23.md)
- Test: `TestUndoAfterShardRestoreWritesNoContentOlderThanTheLastShippedOne` (test/simulation)
- Known issue: After a shard restore from a replica that predates an overwrite, `drain undo` and `restore --held` can write the content from before that overwrite, if the key's first unshipped change was an upload or a second delete followed it.

The seed predates an overwrite that shipped. An upload and a delete follow, both unshipped. The undo writes the seed's content.

**Cause.** The tombstone names only the unshipped upload, which says nothing about the seed.

**Why it is open.** Every upload would have to name the last version of its key that has shipped. An upload's record has no unused bytes, so that would enlarge every overwrite and its offer.
