# Finding the bodies to pack and to rewrite

## Problem

Compaction scanned the whole index twice per cycle, and a cycle started whenever the log had grown by a quarter. With packs the log stays small and the
index does not, so the scans would never end. The packer and the rewriter also need to get from a segment or a pack to its rows. The rejected options
below are design arguments; they were not built.

## From a segment to its rows

| Option | Result |
|---|---|
| A replicated queue of unpacked keys | It serves only the leader. It knows no segments, and misses bodies that a snapshot or a repair appended |
| A count of references per segment | One release too many would delete a live body, and the packer would still need the keys |
| A local list of row keys per segment, written by the batch that sets the row | Chosen. A segment without a list is provably unreferenced |

The list also replaced the tracking of bodies that a batch moves behind a scan. It costs each replica one lookup per body. Its pages have dense numbers and are
read by key, because an iterator would sort the memtable every second.

On 2 x 5 local nodes with a pack age of 3 s, a node's log stayed between 265 and 393 MiB during 18 s of 128 KiB uploads at 75 MB/s. At 11,750 uploads of
4 KiB a second, the node's share was 9.6 MB/s. It packed 6 MB/s for nine seconds and then 13 MB/s, and its log grew to 521 MiB. That run was too short to show a level.

## From a pack to its rows

A reverse index would double the rows that a drain writes. A table that remaps offsets would leave the rows alone, but needs the set of dead bodies of each pack and
a further lookup in every read. A manifest inside the pack costs the index nothing. It cannot name a body that later moved to a retained row, so a rewrite scans the
retained rows if a pack has more references than its manifest leads to.

A pack has the size of a segment, not 256 MiB. It is built in memory, and a full disk's reserve must hold the copy of one.

## Space under churn

2 x 10 local nodes in five failure domains held 7,000 objects and about 1.05 GB: log-normal photos, and one video in 500. To fit that size, segments
and packs had 8 MiB and `pack_age_seconds` was 2. Overwrites chose keys uniformly. The figures are for one cluster, and each comes from one run.

| Phase | Packs, per live byte | Log | All files, per live byte |
|---|---|---|---|
| Overwriting 10% of the objects a minute | 1.79 to 1.86 | 215 to 260 MB | 2.01 to 2.10 |
| Overwriting 100% a minute, after two minutes | 2.19 | 344 MB | 2.53 |
| After `compact` | 1.44 | 0 | 1.45 |

Packs stayed at about 1.72 to 1.79 bytes per referenced byte. The rest does not grow with the stored data: three or four segments of log per node, and
the minute for which a replaced video is kept for its readers. A first run with packs of 1 MiB reached 2.39 for packs alone, probably because small packs get narrow codes.

At the lower rate each uploaded byte wrote about 2.5 bytes to logs and 2.8 to pack disks.
At the higher rate each uploaded byte wrote 2.4 bytes to logs and 2.3 to pack disks, including 0.6 rewritten bytes with their parity. The index's writes were not counted.

Nothing bounded the dead bytes at the higher rate, because reclaiming ran in the lowest class. The target is now 15% instead of 20%, and five points above it
reclaiming keeps up with users. Together they gave 1.81 to 1.84 in all files and 3.2 bytes written to pack disks, for 2.4 GB of photos without videos.

300,000 uploads of 4 KiB to 20,000 keys, at 2,700 a second, kept the ten logs between 279 and 343 MB, and none failed.

## Packing during an outage

Packing used to wait until a body had been offered, and while any epoch was undrained, so an outage filled half of the log's disk. The fear was a slow drain
out of packs. One run each of 150,000 changes of 4 KiB on overloaded cores drained in 5.8 s from packs and 9.6 s from the log, which shows only that there is no collapse.

The first replacement multiplied the pack age by four during a drain. Everything postponed would then start when the drain ends. An elastic class for that
work could starve while the log grows, so the postponement shrinks gradually instead.
