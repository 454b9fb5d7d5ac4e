# recovery-12: a missing manifest marker discards the index, and erasure never ends

- Class: HANG
- State: fixed
- Found by: an independent test of recovery
- Test: `TestStoreWithoutPebbleMarkersIsDamaged` (internal/storage/writeback)
- Cost: that of 21.12

Pebble created a new database beside the old manifests, for whose removal erasure then waited. With the flush marker of [21.12](bug-21.12.md), the open fails as damaged and the files are set aside.
An index has that marker from its first flush after the upgrade. In the original case `compact` now exits with 0.
