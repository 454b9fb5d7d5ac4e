# The cost of a drained record

## Problem

On a receiver of 1.1.0, applying commands took 15% of the CPU and loading rows 13%, mostly in reads of sstable blocks. Each of three replicas read the same row, inside its
apply loop. With 60 million records and no page cache, one such read took over 100 µs of CPU, and a batch of 100 held the loop for 20 ms.

The roofline is one block read per old object and cluster, none for a new object, and about 3 µs per replica to store the row.

## Method

`BenchmarkDrain` in `internal/shard` runs a leader and two followers of two shards in one store, for a node's share of 20 million changes. In "hot", the changes that are
not new keys follow the failback benchmark's hot set. In "archive", 23% overwrite uniformly drawn old objects. Figures are µs of the whole process's CPU per record and replica,
without cgo and with `GOMEMLIMIT=704MiB`, on a machine with a load average of 35 to 60. The large store has 61 million records in 8.1 GB. "Cold" evicts it from the page cache
ten times a second, which stands in for a memory limit.

## Candidates

| "Archive", one run each, side by side within a column | 750,000 records | Large and cold | Its p99 of a batch in the apply loop |
|---|---|---|---|
| Before | 10.6 | 47.3 | 20 ms |
| Absent rows are cached, and level 0 has 20 filter bits a key instead of 10 | 10.2 | 43.8 | 21 ms |
| The leader looks up a batch's rows in key order before it proposes | 10.4 | 42.6 | 17 ms |
| It passes the results to its followers as hints (**kept**; the large store ran earlier) | 9.3 | 23.0 | 3 ms |
| Kept, but the whole backlog arrives sorted by key | 6.9 | 18.9 | 4 ms |
| Kept, but with 10 filter bits | 9.4 | | |
| Kept, but every flushed row enters the row cache, as before | 8.9 | | |

- **Hints in place of merging once.** Followers could store the leader's merged record unread only if all replicas agreed that no write had intervened, which needs
  replicated state. The merge itself costs under 1 µs; the read is what matters. A hint is only a cache entry: a follower takes it if its memtables cover the log since
  the leader's read and lack the key, and otherwise reads its disk. A row whose body is in the log has no hint, because that location is local.
- At first only rows from the leader's disk had hints. Followers still read their disks, because each key filter has other false positives. Every absent row now has a hint of one byte.
- **Sorting** a batch gains nothing, because its old keys share no block. Sorting the whole backlog gains a fifth to a quarter, without counting the sort. It was not built: the dirty
  list is acknowledged by cursor, and its order is that of the bodies on the sender's disks.
- **Ingesting a sorted run** took 1.0 to 1.2 µs a row for runs of 16,384 rows, and 3.4 to 3.7 for runs of 2,048. The memtable and its flush took 3.4 to 3.8. That is the write alone.
  A run large enough to gain would have to be checked against users' writes in one step of the apply loop, so it went no further than this measurement.
- A flush no longer adds rows with packed bodies to the row cache, so a drain does not evict users' rows. This benchmark has no users, and shows only the loss.
- Blocks of 4 and 8 KiB in level 0 took 13.2 µs, against 13.0 for 16 KiB. Below level 0, index blocks are now 8 KiB instead of 64, because they had been half of the time of cold reads. That was not timed alone.

## Result

| Three runs, or one | 750,000 records | Large | Large and cold | Ratio of the medians, cold |
|---|---|---|---|---|
| "Hot", before | 8.7, 8.8, 8.8 | | 18.0 | 2.0 |
| "Hot" | 8.6, 8.7, 8.8 | 9.6, 10.0, 10.0 | 10.5, 10.8, 11.0 | **1.25** |
| "Archive", before | 12.7, 12.9, 13.7 | 29.0, 32.4, 33.0 | 47.3 | 3.7 |
| "Archive" | 10.7, 10.9, 11.4 | 19.2, 19.3, 20.5 | 22.6, 23.0, 23.3 | **2.1** |

The goal of 1.3 is met for the benchmark's mix and **missed for changes to old objects**, where one block read per object remains. The large store opened in 0.4 to 1.3 s, and the process
peaked at 694 MiB, or 839 with cgo. A node needs memory for more than its index.

That store had been compacted. While it still had the compactions of its fill pending, and before absent rows had hints, "hot" took 17.3 µs and "archive" 37.1. Compactions used to reach full
speed 8 flushes after they became due, so within one drain. That now takes 64 flushes. This spreads the work and does not lessen it.

## What remains of the 2.1

Side by side on a busy machine, "archive" took 13.0 µs in the small store and 27.3 in the large and cold one. Their profiles differ by these amounts.

| Cause | µs a record and replica | Remedy tried |
|---|---|---|
| Reading and decompressing the data block | 4.4 | |
| Index blocks, which have 41 MB and share a block cache of 48 MiB | 3.2 | A cache of 64 MiB saved 0.2. One of 96 saved 0.8, but took half of the row cache |
| The processor's cache misses in the key filters | 1.2 | Prefetching a batch's words saved about 0.5 in the profiles. The totals were 27.5 and 28.0, against 27.9 and 26.8 |
| Loading the counters of the old body's pack | 1.1 | |
| The filters of level 0 | 0.9 | |

None was kept: two runs of one build differ by up to 4 µs. The data block alone makes the ratio 1.34, so only fewer reads can reach the goal, such as those of a sorted backlog.

## Whole nodes

2 x 3 processes with two threads each got the benchmark's compacted store as their index, through hard links. One cluster took 300,000 uploads of 1 KiB across the key range with the link cut, was killed, and drained them
without users. The large store was evicted from the page cache ten times a second. CPU is that of all six nodes, from when the restarted ones answered. The load average was about 50.

| Records a node | Uploads over old objects | Restart | Drain | CPU a change | Peak memory |
|---|---|---|---|---|---|
| 750,000 | None | 0.4 s | 4.0 s | 66 µs | 395 MB |
| 60 million | None | 1.6 s | 6.3 s | 85 µs (**1.29**) | 691 MB |
| 750,000 | 23% | 0.4 s | 4.4 s | 80 µs | 416 MB |
| 60 million, two runs | 23% | 1.6, 1.8 s | 19.7, 17.0 s | 230, 182 µs (**2.9, 2.3**) | 658 MB in the first |

Whole nodes therefore miss by more than the index alone. The senders also read their disks, for the dirty list and again for the bodies. The receivers used 0.7 of their two cores, probably because a batch
reads its blocks one after another; concurrent reads were not tried. About a tenth of the large store's CPU was an artifact: listing the pack disks skipped the deleted rows of the benchmark's packs.

Under that eviction, which defeats readahead, `verify` had not finished when it was stopped after 335 s. Without it, `verify` compared 60 million objects in under six minutes, with progress every 5 s and nodes at up to 750 MB.
It reported 68,746 differences, about one for each upload over an old object. The one that we read had equal versions and different headers. The copied records have versions above any that the shards had issued, which no real store has.
That is the likely cause, but it was not confirmed. It also means that those uploads lost to the old records, so the last two rows include their lookups but not their effects.

## Direct reads of sstables

They depend on Pebble's file names, level order and block names. The commit "Read the index only through Pebble, for a comparison" has the alternative. On a quiet machine, alternating:

| | Direct | Through Pebble |
|---|---|---|
| Server CPU above the baseline for a drain of a million changes, 600,000 of them to old objects, on 2 x 3 nodes | 61, 64, 66 s | 148 s |
| That drain | 6.0, 6.1, 6.2 s | 10.4 s |
| The whole benchmark | 45, 47, 49 s | 79 s; two runs were stopped at 80 s |
| One shard's part of an album listing | 12 to 14 µs | 30 µs |

They stay, and `TestDirectReadsMatchPebble` compares them with Pebble's own reads. `BenchmarkDrain` had shown a difference of only a tenth, and would have misled us: its lookups are batched, and users' are not.

## Deletes and ACL changes on a capped link

The goal is 625,000 of them in 5 s on 2 x 5 machines with 10 MB/s each, here behind 12,000 changes of real sizes. They took 8.1 s.

We took the link for the limit, and compressed offers with S2, to 58 bytes a record. We also charged an offer without a body a third in admission. **That took 7.9 s.** Timers in the sender then
showed 32 batches a second for three seconds: offers waited for the link behind urgent packs, which shared their class. They now go first. That has not been measured on separate machines.

The offer pipeline still works in the order of the dirty list. So these changes overtake large bodies, but not a long backlog of bodies up to 8 KiB, which travel with their offers.

On one overloaded machine the same load raised write p99 to 2.5 s and failed 451 requests. Nothing kept merges from committing faster than they applied. A background entry now counts as in flight until it is applied.
A smaller run then failed no request, and its p99 was 342 ms. The rest of that delay is unexplained.

It came from the index. Timers showed a flush of 33 MB taking 0.85 s on a busy machine while merges added 30 MB a second, and then every commit of the node stalling for up to 460 ms.
The governor gets no warning of that. A drain's merges now wait once two flushes' worth is in memory, which leaves the third to users. They resume 4 ms apart.

These are single runs of 375,000 such changes on 2 x 3 nodes under 600 writes/s, on a machine with other load:

| Build | Drain | The worst second's write p99 |
|---|---|---|
| An offer without a body costs as much as another | 8.8 s | 130 ms |
| It costs a third (kept) | 5.2, 4.0 s | 676, 444 ms |
| And merges wait for the flush (kept) | 7.1, 4.9 s | 245, 165 ms, with reads at 70 ms |
