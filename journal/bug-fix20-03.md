# fix20-03: each merge reads every version of a key whose copied null version was removed

- Class: HANG
- State: fixed
- Found by: an independent test of the fixes of key edits
- Test: `TestMergeReadsReplacementOfCopiedNullVersion` (internal/shard)
- Cost: a merge of such a key scans its ranges twice

A key had 10,000 shipped versions, a `null` version above them, and 500 unshipped ones. After a failover the owner copied the key onto itself and removed the `null` version. Uploads of other keys got 500 during the drain.

The fix of [fix15-01](bug-fix15-01.md) still read the whole history if a removed null version was the source of a self-copy or an implicit delete marker.

A merge now adds only the rows that decide whether it existed: those between the source and the copy, or down to the first version beneath the marker. It reads the whole history only if those hold a further such tombstone.
The versions that drain in lie between the source and the copy, which is [fix20-03-unshipped](bug-fix20-03-unshipped.md).

In one run each on two cores, the drain took 27 s instead of 40 s, and 15 s without the removal. The slowest other upload took 0.13 s, against 6 s and eight answers of 500.
