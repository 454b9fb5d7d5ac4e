# lead4-unreconciled-expiry: a stale version from a backup expires the current version

- Class: LOSS
- State: fixed
- Found by: a review of the lifecycle tasks
- Test: `TestStaleVersionDoesNotExpireTheVersionBeneathIt` (internal/maintenance)
- Cost: after a forced failover of a restarted cluster, a shard expires nothing in older versioned buckets until it is reconciled, which [a lost body delays](bug-drain-K21-versioned.md)

A cluster is forced on a backup that holds versions 1 and 2 of a key. The other cluster has since deleted version 2 and collected its tombstone, so version 1 is current.
In the test, a rule for noncurrent versions removed version 1, the reconciliation then removed version 2, and the key was gone. It was not attempted on real processes.

The other cluster's epochs drain when its complete copy ends. That copy cannot carry collected deletes: the survivor asks for them afterwards, key by key. Expiry waited only for the drain.

A forced shard now skips versioned buckets until it is reconciled, and scans them then. A bucket that was created after the failover holds no stale version, and a peer
that is being rebuilt has no deletes to tell, so neither waits. Nor does an unversioned bucket, where the expiry of a stale object only repeats its delete.
A restored shard, which serves nothing until it is reconciled, now also expires nothing until then.
