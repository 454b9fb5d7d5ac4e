# fix15-04: removing thousands of old versions after a failback slows the drain

- Class: HANG
- State: fixed
- Found by: an independent test of the fixes of key edits
- Test: `TestRemovalsAfterFailbackAddFewKeyEditsToEachMerge` (internal/shard)
- Cost: a merge of a key with self-copies opens one more iterator

A key had 8,000 versions from epoch 1 and 500 unshipped ones from epoch 2. In epoch 3 the owner removed the 8,000. The drain took 45 to 68 s, against 10 s without unshipped versions.
Other uploads took up to 1.9 s, and none failed.

Each removal writes a snapshot for a self-copy that may have yet to arrive. Snapshots lay among the key edits, so each merge listed all of them and built a range for each.
The peer also passed over each of them for every unit that it read.

Each cluster's snapshots now have their own range of names. A merge reads only those of its self-copies' sources and siblings, and a unit skips the peer's with one seek.
All are read only when a key edit becomes stable. In one run each on a loaded machine, the drain took 11 s instead of 59 s, and the slowest other upload during it 0.11 s instead of 0.93 s.
