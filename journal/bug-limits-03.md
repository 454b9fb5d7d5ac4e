# limits-03: deletes that free nothing use up the reserve

- Class: HANG
- State: fixed
- Found by: an independent test of limits
- Test: `TestOnlyDeletesThatRemoveSomethingMayUseTheEndOfTheReserve`, `TestDeletesOfSmallObjectsWaitForTombstonesOnAFullDisk` (test/simulation)
- Cost: edits stop one segment and the size of the index earlier. Below that level, each delete costs its leader a lookup

On full disks, 40,000 delete markers took the nodes to the floor. No removal worked any more, and idle writes then used the rest.

**Cause.** Every delete was admitted down to the floor, where compaction has no budget. Rewrites of packs stopped at half of the reserve, above the level of edits. A full node also checkpointed every two seconds, and each checkpoint takes space.

**Fix.** At the level that refuses edits, the leader looks up what a delete would remove, and refuses a marker, a missing key or a missing version. That level now leaves room to compact the index, and rewrites may go below it.
With the standby cut off, deleting 8,000 objects of 64 bytes still took a node to 212 KiB, because each leaves a tombstone. Such deletes now stop while compaction still has room, and continue as tombstones are collected. Checking only the leader's disk was not enough: a follower then reached 12 KiB.
A full node checkpoints early only to release a segment or after 16 KiB of entries. See [the order of the reserve](space-admission.md).

**Independent test.** The rule did not hold on a standby, which deletes of missing keys or small objects filled for good: see [space11-01](bug-space11-01.md).

**A stale measurement.** A later run of the original case failed in 1 of 2: its disks had 88 KiB left before any marker. A log can take 60 MB of a 100 MiB disk in half a second, and packs were
allocated by a probe up to a second old. With under 1 GiB free, an allocation now measures again (`TestAllocationSeesWhatALogHasWrittenSinceTheLastProbe`). That this was the failing run's cause is inferred from its figures.
