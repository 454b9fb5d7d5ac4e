# fix32-03: creating a replica of a restored shard costs its node the lease

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for ci-15
- Test: `TestReplicaOfARestoredShardIsCreatedWithoutAPacedFlush` (internal/multiraft)
- Cost: the flushes that a restore needs run at full speed

On a healthy primary whose shards had once been restored, `node remove` beside revocations of keys held uploads for 1.9 s, and 3 to 6 got 503. It was a regression from [ci-15](bug-ci-15.md).

**Cause.** The node flushed its index before it created such a replica. A flush pauses to spare requests, and this one ran while the node adopted a configuration, so it could adopt no later one or renew its lease.

**Fix.** The node flushes only if its drop of that shard's table is not yet durable. That flush has no pauses, and neither have those that discard or seed a replica.
In three runs of the case the longest upload took 0.03 s, with no 503. Beside them the earlier build took 1.9 s, with 6.
