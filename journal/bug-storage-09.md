# storage-09: erasure kept the names of a missing segment's objects

- Class: SECURITY
- State: fixed
- Found by: an independent test of storage
- Test: `TestCompactLogPrunesTheBodyListOfAMissingSegment` (internal/storage/rowstore)
- Cost: one seek per body list in each erasure

Only the removal of a segment pruned its body list, so the list of a missing file kept its row keys for good.
`CompactLog` now finds the lists in the index, and prunes every one that has no segment.

Its case passes on real processes.
