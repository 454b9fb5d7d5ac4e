# storage-K01: A shard's damaged last entries vanish without a report

- Class: LOSS
- State: fixed
- Found by: an independent test of storage and recovery
- Test: `TestShardWhoseLastEntryIsDamagedOnEveryCopyServesNoRead` (internal/multiraft)
- Cost: from cluster version 3, a log record of a few bytes per replica in each sync. If two nodes lose the very end of their logs, the shards that they share need `shard restore`, even those that lost nothing

An acknowledged overwrite was on two replicas, and its record was damaged outside the body on both. After the restart GET returned the previous version, and status had no problem.

The replay knew that records were lost, but not of which group. `finishSalvageIfCaughtUp` ended the damaged state at the latest entry that any replica still held.

The host now records every replica's last entry after its other records. A replica that lacks that entry, or has no such record after a gap, reports a lost tail. If a quorum may have stored
an entry that no voter has, the shard elects no leader and `status` reports `DisksOutdated`. No copy of the write exists, so it cannot be recovered.
An idle shard is unaffected by a gap that such a record follows (`TestDamageAfterTheLastEntryOfAnIdleShardStopsNothing`).
