# failback9-04: the edit of a removed `null` version reached the self-copy beneath it

- Class: SECURITY
- State: fixed
- Found by: an independent test, in 1 of about 60,000 sampled histories of the key search
- Test: `TestReplay` (test/keysearch)
- Cost: during a drain, the first write that replaces or removes a `null` version from before versioning adds a backlog entry

An upload to a bucket without versioning was unshipped at a failover. On the new primary the owner enabled versioning, and copied the older content onto itself.
After the upload had drained, the owner made it public, and then removed or replaced it. Both clusters ended with the copy public, although its bytes had always been private. It also occurs at 50b69ea9.

**Cause.** A `null` version from before versioning left no tombstone of its own, because it was assumed to be the lowest. But a self-copy sorts above its source, and so beneath a later upload.
Without the tombstone, the settlement took the copy for the target of the key edit.

**Fix.** From cluster version 4 such a `null` version leaves a tombstone if an epoch is undrained or its key has key edits. The second condition alone misses a copy and an edit that have yet to arrive.

The bug remains at cluster version 3, where 24 of 24 such copies became public on separate processes, and in a shard whose `SummarizeVersions` has not finished. [Upgrades](../docs/upgrades.md#roll-back) says so.
