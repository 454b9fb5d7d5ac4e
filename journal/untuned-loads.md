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
