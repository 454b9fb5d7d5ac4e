# operator11-02: a restored shard keeps purged objects in its change feed

- Class: SECURITY
- State: fixed
- Found by: independent test of the operator's tools
- Test: `TestRestoredShardErasesPurgedNamesFromItsFeed` (test/simulation)
- Cost: a restored shard that knows any purge reads its feeds once before it serves; not measured. A consumer that reads an erased delete gets `reconcile`

The standby was restored from backups that preceded a purge of 20 objects. After a switchover and `compact`, its feed returned 20 `put` events with their tags and 20 `delete` events, in 3 of 3 runs. With backups from after the purge it returned none.

**Cause.** `ErasureScan` blanks only the entries that a purge entry of the same feed covers. The peer has collected the prefix tombstone, so the restored feed never gets that entry.
The reconciliation uses the purge history for retained copies, but not for feeds. `ApplyCollectedDeletes` also appends each name again.

**Fix.** The peer's copy already brings its purge history, which has the hash and the version of each prefix. The reconciliation reads the shard's feeds, and blanks each entry that one of those purges covers.
`ApplyCollectedDeletes` writes no name for purged content. The prefix is unknown, so no `purge` event can replace those deletes; a nameless entry makes the reader say `reconcile` instead.

Dropping the restored feed was rejected: a forced cluster serves while it reconciles, and its consumers and targets would lose valid events.
Under cluster version 4 the old entries are blanked, but the new deletes keep their names.

**Independent test.** A review found no defect, and the changed test is stricter; the case was not repeated on real processes.
