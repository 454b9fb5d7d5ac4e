# recovery-09: one damaged index byte on each of two nodes stops the cluster

- Class: CRASH
- State: fixed
- Found by: an independent test of recovery
- Test: `TestDamageIsRecordedWhenItsReaderFailsFirst` (internal/node)
- Cost: none

The cause and the fix are those of [storage-05](bug-storage-05.md). In the original case both nodes now recover, and 16 of 16 reads succeed.
