# undo7-01: an undo brings back objects that a concurrent purge has deleted

- Class: SECURITY
- State: fixed
- Found by: an independent test
- Test: `TestPurgeDuringAnUndoLeavesNoObject` (test/simulation), `TestContentIsNotWrittenBackAfterItsPurge` (internal/shard)
- Cost: two lookups per byte of the key for each restored object

A purge that ran during a `drain undo` of 1,500 keys returned success, and 14 of the keys existed afterwards.

**Cause.** The restore checked for a purge when it read the held copy. Its write had a new version, above any purge that came between the two.

**Fix.** The write carries the origin of the content, and the shard refuses it at apply if a later purge covers the key. A large body can outlast the prefix tombstone, so the purge history counts too.
A restore under another name is a copy that preceded the purge, and has no such condition.
