# fix8-02: removing the self-copies of one key during a drain stalls its shard

- Class: HANG
- State: fixed
- Found by: an independent review of the fix of record2-02
- Test: `TestRemovedSiblingsAddNoRowsForCopiesOfThePeer` (internal/shard)
- Cost: none

One cluster made 1,000 self-copies of a key, and the other 300 in the next epoch. While those drained, the first removed its copies with
one DeleteObjects request. That took 12 to 14 s, and uploads of other keys got 500. No release has this bug.

Since [record2-02](bug-record2-02.md), a write to a sibling stored a row for each self-copy above it, and the next write scanned all those rows.

A self-copy of the peer needs no such row. It can arrive after the write, so the write's one snapshot already keeps the registers for it.
The request now took 1.3 s, and the slowest other upload 0.15 s, in one run. [Local self-copies](bug-fix8-02-local-copies.md) still get a row for each pair.
