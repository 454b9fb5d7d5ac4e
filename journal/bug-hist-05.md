# hist-05: deleting a key with over 32 versions waits behind queued bodies

- Class: PROMISE
- State: fixed
- Found by: an independent test of the core
- Test: `TestRemovalOfManyVersionsOvertakesQueuedBodies` (internal/replication)
- Cost: none

If a unit held only tombstones, the peer asked for lower versions, and the entry joined the end of the queue of bodies. The standby served the deleted key for another 40 to 49 s.
Such a removal is now deferred as urgent. The same case takes 1 s.
