# record-19-copied-shard: a rebuilt or restored shard repeats a date that its peer has collected

- Class: WRONG
- State: fixed
- Found by: a review of the fix for record-19
- Test: `TestCopiedShardDoesNotValidateADateThatItsPeerCollected` (internal/shard), `TestDrainRecordsTheLatestDateOfAnEpoch` (internal/control/coordinator), `TestEveryDrainStoresTheLatestDate` (internal/control)
- Cost: format: from cluster version 3, two dates per shard and one per epoch; a date of a cluster that was ever copied gives 200 on both clusters while an earlier epoch of its peer is undrained, and for good if it is not after an earlier epoch's latest date; after a restore on the primary, the drain also waits for the standby's reports of the restored shards

An object was dated an hour ahead, deleted and collected. The standby was rebuilt and became the primary. An hour later it gave that date for other bytes, and `If-Modified-Since` gave 304.

A copy has only records, and the validator bounded the missing dates by the clock.

Each shard now keeps the latest date that it has seen, and the drain of an epoch stores the highest of them in `EpochRecord.LatestDate`. If a restore ended the epoch, the peer's shards supply the lost ones.
No date up to that bound validates if a copied cluster issued it later. Dates from before cluster version 3 have only the bound from the clock.

This was reproduced on shards in one process, not on real processes.
