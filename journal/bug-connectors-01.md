# connectors-01: a shard restore during an import brings deleted keys back

- Class: LOSS
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: `TestRestoredShardsKeepTheTombstonesOfAnImport` (test/migration)
- Cost: a restore waits until its leader's catalog is as new as the shard's changes

After `shard restore`, one deleted key in each shard, or a whole purged prefix, was imported again.

**Cause.** Three places built a `CollectTombstones`. That of the restore named no importing buckets, so it collected one tombstone.

**Fix.** `planCollection` builds every such command, with the open imports and the check that the catalog is new enough to know them. The constructor without them is gone.

**Independent test.** The original cases with deletes and with a purge pass on real processes, and a review of the change found no fault.
