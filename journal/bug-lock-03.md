# lock-03: a self-copy from after the failover can be neither locked nor removed until the drain

- Class: PROMISE
- State: fixed
- Found by: an independent test of object lock
- Test: `TestLocksAcrossAFailback` (test/protocol), `TestLockSearch` (test/keysearch)

While the old primary was away, a client changed an object's metadata by copying it onto itself. A legal hold on the new version, and its removal, then got 503 for the whole outage.

The shard compared the epoch of the copy's source with the active one. But the old primary does not know the copy, so it has neither locked nor removed it.

**Fix.** A request with a version ID is judged by the copy's own epoch. One without is still refused, because an unshipped upload may be the current version. The search had permitted the refusal, and no longer does.
