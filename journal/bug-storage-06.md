# storage-06: a damaged index block that the start reads is never salvaged

- Class: CRASH
- State: fixed
- Found by: an independent test of storage
- Test: `TestDamageIsRecordedWhenItsReaderFailsFirst` (internal/node)
- Cost: none

The cause and the fix are those of [storage-05](bug-storage-05.md). The original case now has one start and one salvage.
