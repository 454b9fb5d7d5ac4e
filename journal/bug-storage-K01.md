# storage-K01: A shard's damaged last entries vanish without a report

- Class: LOSS
- State: open
- Found by: an independent test of storage and recovery
- Test: `TestShardWhoseLastEntryIsDamagedOnEveryCopyServesNoRead` (internal/multiraft)
- Cost: none
- Known issue: If the records of a shard's last writes are damaged on every replica that has them, and those nodes stopped within seconds of the writes, the writes are lost and `status` reports nothing.

An acknowledged overwrite was on two replicas, and its record was damaged outside the body on both. After the restart GET returned the previous version, and status had no problem.

The replay knows that records are lost, but not of which group. `finishSalvageIfCaughtUp` ends the damaged state at the latest entry that any replica still holds.
Stopping every shard whose majority has a gap after its last entry would also stop idle shards that lost nothing. A fix needs a second record of each group's last index. It was not attempted, for lack of time.
