# units-13: the copy of a self-copy is denied while its key has a pending record

- Class: WRONG
- State: fixed
- Found by: the search of short histories, with higher bounds
- Test: `TestReplay` (test/keysearch)
- Cost: while a key has a pending record, a read of a self-copy also derives the key's earlier unsettled self-copies (not measured)

A public key was copied onto itself twice during a drain. After another failover, a pull left a later version pending. Until that had merged,
an anonymous read of the second copy got 403, although the copy was public on both clusters.

A request needs the permission of the pending record too. To compute it, the shard derived what that one copy inherits, but not what its source had inherited. The source counted as private.

The shard now derives the earlier copies first, as it does when it merges. This was shown in the key search, not on real processes.
