# Loads that the scheduler was not tuned to

`scripts/measure-loads` varies the load of a 2 x 3 deployment on one machine. All figures here are single runs. Two causes stood out, and both were credits that measured the wrong thing.

## A disk's credit ended at the page cache

With each node's writes capped at 60 MB/s, a drain of photos took write p50 from 4 to 108 ms. A fragment's credit covered only `write`, which returns from the page
cache, so the window never saw the device. Every open fragment had its own writeback queued ahead of the log's sync.

The credit now lasts until a writeback of 512 KiB has ended.

| | Before | After |
|---|---|---|
| Photos, capped disks: write p50, p99 | 108, 360 ms | 43, 125 ms |
| Their drain | 35.6 MB/s | 33.7 MB/s |
| 4 KiB on ext4 with no cap: write p99 (with the link's pieces too) | 30 ms | 20 ms |
| Its drain | 5.7 s | 5.9 s |
| The same with 16 MiB of index memory: drain, write p99 | 11.6 s, 47 ms | 16.0 s, 30 ms |
| Longest log sync behind 30 fragments at 10 MB/s, in virtual time | 1,572 ms | 209 ms |

The gate is still missed. Smaller writebacks should shorten the queue, but were not tried: outside ext4 each one is an `fdatasync`, a spinning disk pays a seek for it, and the cap models neither.

The first model of the cap was wrong. It let `SyncTo` return at once, whereas Linux waits for the file's previous writeback. That showed a p99 of 2.3 s and 16,547 failed requests,
which overstated the defect.

## A link's credit was larger than its window

At 10 MB/s and 40 ms the window is about 600 KB, while a photo or a chunk has up to 1 MiB. One large message is a queue by itself. It delays pulls and the receipts of the other
direction, whose sender takes that for its own queue and shrinks its window. A simulation in virtual time, with one first-in, first-out queue per direction and the other
direction 60% full, showed it. Each cell is the link's use, then the median and p99 of its queue in milliseconds.

| Base round trip, unit of a credit | Photos, 10 MB/s | Chunks, 10 MB/s | Photos, three nodes sharing 4 MB/s |
|---|---|---|---|
| Minimum, message | 69%; 7, 101 | 100%; 173, 269 | 98%; 149, 594 |
| Median, message | 86%; 38, 133 | 99%; 162, 266 | 99%; 353, 796 |
| Median, 64 KiB | 100%; 24, 32 | 100%; 27, 36 | 100%; 521, 859 |
| Minimum, 64 KiB | 97%; 17, 28 | 100%; 27, 37 | 97%; 62, 111 |
| Minimum, an eighth of the window but at least 64 KiB (kept) | 100%; 19, 29 | 100%; 27, 38 | 98%; 72, 121 |

A median lets senders take each other's queue for the base. Pieces that grow with the window leave a batch of offers whole on a fast link.

With real processes on a link of 4 MB/s, the median pull took 87 ms with the first design, 142 ms with the second and 64 ms with the last. The drain's rate did not change, because the
development link serves connections in turn and so does not delay receipts. A use of 69% would explain most of the 1.6 times bytes over rate that
[separate machines](separate-machines.md) showed with a cap for each node, but that run has not been repeated.

## Not changed

- **Videos last.** While a node's link is busy, the order does not change when its bytes end. Shipping each video to its end would let one huge object block the photos behind it.
- **Both directions saturated.** In the simulation one direction can still fall to 44% of the link, since a round trip cannot tell whose queue it met. One-way delays would, at the cost of tracking clock drift.
- **A slow start.** The link's window takes about 25 round trips to open. At 150 ms the new primary's backlog grows for three seconds, which misses its gate.
- **Tombstone collection on the old primary.** After 200,000 deletes and ACL changes, the new primary's backlog rose only from 97 to 132 objects as the last shards ended. The load stops with the drain, so that covers about two seconds.
- **The tail at 4 KiB.** On tmpfs the `queue` stage had a p99 of 24 ms, and a trace showed the log's `fallocate` taking 24 to 32 ms, which is tmpfs allocating memory. The table therefore uses ext4, where six nodes
  share one disk and the gate is missed too. The trace also showed a garbage collection every 0.3 s with 7 to 15 ms of marking.

## All rows at commit 17fd412

Each row is one run of commit 17fd412. All processes shared 20 vCPUs and one ext4 disk of the [32-vCPU machine](../docs/performance.md). Builds and tests used its other vCPUs
and the same disk. That makes the figures noisy: an earlier run of nearly the reference load took 5.9 s, with a write p99 of 4.9 ms before and 20 ms during the drain.

The reference is 2 x 3 nodes with `GOMAXPROCS=4`, a link of 40 ms, 600,000 changes, bodies of 4 KiB and 4,500 writes a second, which is 60,000 scaled from 40 nodes to three.
Latencies are p99s in milliseconds, before and during the drain. Requests that pulled their object have their own column.

| Load | Difference from the reference | Drain | MB/s | Writes | Reads | Pulled | Missed gates |
|---|---|---|---|---|---|---|---|
| `reference` | None | 7.3 s | 146 | 7.8, 26 | 3.6, 11 | 67 | write, read, pull |
| `light` | 300 writes/s | 7.1 s | 152 | 6.7, 22 | 3.2, 8.4 | 62 | write, read, pull |
| `read-only` | 6,000 reads/s and no writes | 7.6 s | 141 | | 4.4, 15 | 70 | read, pull |
| `double` | 9,000 writes/s | 8.1 s | 131 | 8.1, 36 | 3.5, 18 | 84 | write, read, pull |
| `64-bytes` | Bodies of 64 bytes | 4.8 s | 3.46 | 6.0, 12 | 2.5, 5.9 | 64 | write, pull |
| `link-1ms` | Round trip of 1 ms | 6.6 s | 161 | 5.2, 27 | 2.6, 11 | 47 | write, read, pull |
| `link-150ms` | Round trip of 150 ms | 10.2 s | 105 | 8.6, 20 | 3.5, 9.9 | 172 | write, read, pull, backlog |
| `few-cores` | `GOMAXPROCS=1`, 1,500 writes/s, 150,000 changes | 9.4 s | 28.6 | 15, 49 | 11, 34 | 99 | write, read, pull |
| `many-cores` | `GOMAXPROCS=16` | 6.2 s | 171 | 8.8, 27 | 4.4, 12 | 73 | write, read, pull |
| `capped-disk` | Each node writes at most 60 MB/s | 26.9 s | 39.4 | 9.7, 84 | 3.6, 6.3 | 124 | write, 50 ms, pull, backlog |
| `small-index` | 16 MiB of index memory, 600,000 more objects | 16.0 s | 66.5 | 7.6, 30 | 3.1, 13 | 75 | write, read, pull |
| `packed` | The backlog is in packs | 8.4 s | 127 | 9.5, 57 | 4.1, 23 | 95 | write, read, 50 ms, pull |
| `five-nodes` | 2 x 5 nodes, `GOMAXPROCS=2`, 3,000 writes/s | 8.5 s | 126 | 6.5, 26 | 3.0, 16 | 70 | write, read, pull |
| `slow-node` | The same; after 3 s one receiver is starved of CPU | 13.3 s | 80.3 | 14, 115 | 5.3, 82 | 221 | write, read, 50 ms, pull |
| `photos` | Real sizes, 240 writes/s, 16,000 changes | 6.0 s | 173 | 17, 54 | 8.1, 15 | 83 | write, read, pull |
| `packed-photos` | The same, in packs | 6.8 s | 148 | 18, 43 | 7.2, 14 | 87 | write, read, pull |
| `photos-capped-link` | Real sizes, 6,000 changes, a link of 30 MB/s | 13.5 s | 25.9 | 14, 17 | 6.2, 8.4 | 102 | pull |
| `photos-slow-link` | Real sizes, 32 writes/s, 1,000 changes, 4 MB/s | 24.1 s | 3.62 | 12, 11 | 3.6, 4.4 | 103 | pull |
| `photos-capped-disk` | Real sizes, 6,000 changes, disks of 60 MB/s | 11.9 s | 36.4 | 32, 113 | 4.4, 7.3 | 103 | write, 50 ms |
| `two-backlogs` | As `photos-capped-link`; the new primary has as large a backlog | 14.1 s | 26.1 | 26, 295 | 11, 24 | 301 | write, read, 50 ms, pull |
| `deletes` | Real sizes, 3,000 changes and 200,000 deletes and ACL changes, 30 MB/s | 9.6 s | 21.3 | 13, 23 | 11, 16 | 100 | write, pull |
| `videos` | Bodies of 8 MB, 9 writes/s, 200 changes, 60 MB/s | 13.9 s | 52.5 | 94, 127 | 29, 25 | | write |

- **Capped links.** Photos and videos drain in 1.11 to 1.16 times their bytes over the link's rate, restart included. The cap is for the whole cluster.
  A pulled photo itself takes time on such a link: 700 KB need 23 ms at 30 MB/s. In `deletes`, the deletes and ACL changes were durable after 4.4 s.
- **Capped disks.** The cap is one queue for a node's log, index and packs. A drain keeps that queue busy with writes of 512 KiB, and each sync of the log waits behind two to four of them.
  [Separate pack disks](../docs/disks.md) keep those writes off the log's device.
- **Packs.** A backlog that has moved to packs drained about 14% fewer bytes a second than one in the log. These rows set `pack_age_seconds = 1`, so users' new bodies were being packed too.
- **A slow node.** The latencies include the fifth of the requests that the starved node itself received.
- **Two backlogs.** The row fills the link in both directions, but has no second failover. Most of its tail came from one second, whose cause was not found.
- **Cores and memory.** `GOMAXPROCS` stands for a node's cores, so `many-cores` has more threads than the machine has vCPUs. The files of `small-index` stayed in the page cache,
  yet its drain took 2.2 times as long as the reference. It was not profiled.
