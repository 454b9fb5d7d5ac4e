# operator11-02: a restored shard keeps purged objects in its change feed

- Class: SECURITY
- State: open
- Found by: independent test of the operator's tools
- Test: `TestRestoredShardErasesPurgedNamesFromItsFeed` (test/simulation)
- Cost: none
- Known issue: After a shard restore from a replica that missed a purge, that cluster's change feed has the purged objects' names, ETags and tags until its events expire. Repeat the purge.

The standby was restored from backups that preceded a purge of 20 objects. After a switchover and `compact`, its feed returned 20 `put` events with their tags and 20 `delete` events, in 3 of 3 runs. With backups from after the purge it returned none.

**Cause.** `ErasureScan` blanks only the entries that a purge entry of the same feed covers. The peer has collected the prefix tombstone, so the restored feed never gets that entry.
The reconciliation uses the purge history for retained copies, but not for feeds. `ApplyCollectedDeletes` also appends each name again.
