# tools-01: `shard restore` undid deletes if the other cluster had been rebuilt or restored

- Class: WRONG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestRestoreFromARestoredPeerKeepsCollectedDeletes` (test/simulation), `TestRestoreFromARebuiltPeerKeepsCollectedDeletes` (test/operation)
- Cost: one log entry per leadership of a shard that was ever rebuilt or restored; a rebuild waits for that entry

A replica missed 40 deletes. After a rebuild of the other cluster, a restore from that replica brought all 40 objects back on both clusters.

A shard answers for collected tombstones with its stored stable version. A copied shard started at zero, and raised it only with its next collection.

A restored shard now adopts its peer's stable version before it serves. A leader stores the current one once if either cluster has ever rebuilt or restored the shard,
which also repairs the shards that 0cf10cc copied. From cluster version 3, a rebuild ends only when every shard has stored one.
