# fix20-01: each edit of an old version by its ID adds a backlog entry, and can stall the drain

- Class: HANG
- State: fixed
- Found by: an independent test of the fixes of key edits
- Test: `TestRepeatedEditsOfOldVersionAddOneSnapshotPerRegister` (internal/shard)
- Cost: none

In epoch 3 the owner set the tags of a version from epoch 1 20,000 times, while a self-copy of it from epoch 2 was unshipped. That added 20,001 backlog entries. The drain took 22 to 39 s on a loaded machine, and uploads of other keys got 500.

Since the fix of [history-05](bug-history-05.md), every write to such a version took a snapshot, and each merge decoded all those of the copy's source.

A snapshot serves the peer's self-copies, and those inherit nothing from the write's own epoch. So a write now takes none if its epoch has already written every register that it overwrites.
The rule is per register, because a revocation can arrive between an edit of the tags and one of the ACL.

In one run on two cores, the same edits added 2 backlog entries, the drain took 15 s, and the slowest other upload 0.11 s.
