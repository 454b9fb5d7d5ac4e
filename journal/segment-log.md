# How the log writes and syncs

## Problem

Forty logs share one disk in the one-machine benchmarks. The steady load needs about 750 MB/s from them, and an fsync costs 100 to 300 µs of CPU.
The questions were how to write (page cache or O_DIRECT, with or without preallocation) and how often to sync.

## Measurement

A stand-alone program ran 40 appenders, each with its own file and an open-loop byte rate, on ext4 without a journal, in a
32-core VM. Latency runs from the time at which a 4 KiB record is due until its sync returns. Each cell is one run of 2 s on an
otherwise idle machine: cores, syncs/s, p50 / p99 in ms.

| 750 MB/s | Back to back | Every 2 ms | Every 5 ms |
|---|---|---|---|
| Buffered append | 2.91, 10.1k, 5.8 / 20.0 | 2.87, 8.9k, 6.6 / 21.0 | 2.70, 7.4k, 4.7 / 13.0 |
| Buffered, fallocate | 2.70, 10.3k, 5.8 / 22.6 | 2.71, 9.6k, 6.2 / 19.4 | 2.41, 7.4k, 4.4 / 13.6 |
| O_DIRECT append | 2.38, 9.6k, 6.1 / 20.6 | 2.22, 9.5k, 6.6 / 20.2 | 2.01, 7.4k, 4.7 / 13.3 |
| O_DIRECT, fallocate | 1.99, 9.2k, 6.9 / 22.6 | 2.22, 10.1k, 6.2 / 20.1 | 1.84, 7.4k, 4.6 / 16.6 |
| O_DIRECT over written blocks | 3.05, 22.0k, 2.7 / 7.2 | 2.99, 18.1k, 2.3 / 6.2 | 1.83, 7.0k, 4.8 / 14.6 |

The first guess, that syncing as soon as possible gives the lowest latency, was wrong. Back to back, the disk is saturated and
every sync queues behind 39 others. A 5 ms interval lowered the median, the tail and the CPU together. Longer intervals trade
latency for CPU (buffered with fallocate, 300 MB/s, two runs each):

| Interval | Cores | p50 / p99 in ms |
|---|---|---|
| min(5 ms, 4 x average duration) | 2.43, 2.34 | 5.2 / 17.0, 4.8 / 9.3 |
| min(8 ms, 6 x average duration) | 1.89, 1.77 | 6.5 / 13.6, 5.9 / 14.0 |
| 10 ms | 1.62, 1.41 | 7.9 / 16.8, 7.6 / 14.7 |

A fixed 5 ms penalizes a log that has a disk to itself: one appender at 20 MB/s had a p50 of 0.5 ms back to back (0.68 cores),
3.7 ms at 5 ms (0.17) and 2.0 ms with the adaptive interval (0.26).

Short runs flatter the page cache, because they reuse memory that the VM has already touched. Over 12 s at 750 MB/s and 5 ms,
buffered appends took 5.37 and 4.31 cores, buffered with fallocate 3.32, and O_DIRECT with fallocate 1.97.

## Decision

The interval is min(5 ms, 4 x the average commit duration). Space was first preallocated in sixteenths of a segment. A block trace then showed two
metadata writes in each fsync, which we took for the inode and an extent block. It is now reserved in two steps, so that the extents fit the inode
([background-bursts.md](background-bursts.md)).

Writes go through the page cache. In the stand-alone program O_DIRECT saves 0.6 to 1.4 cores at 750 MB/s, but every body older than
the log's own 16 MiB then comes from the disk, and a drain reads its whole backlog while the same disk syncs the foreground's writes.
Commit f2a2108 has the O_DIRECT writer. Both ran end to end on 2 x 10 nodes and 20 cores, alternately, while other work loaded the
machine's remaining cores and the disk:

| | Page cache | O_DIRECT |
|---|---|---|
| `bench steady`, 20,000 writes/s: server CPU per write, µs | 511, 515, 534 | 610, 601, 566 |
| The same runs: write p99, ms | 134, 140, 39 | 35, 35, 55 |
| `bench failback`, 800,000 changes, 10,000 writes/s: drain, s | 11.7 | 10.6, 11.1 |
| The same runs: write p99 during the drain, ms | 65 | 248, 205 |

The runs are few and noisy, and the two slow page-cache runs make the CPU figures hard to compare, because a starved node batches
more. They show no CPU gain for O_DIRECT and a much worse tail in the drain, which is the main job. The steady-state tail deserves
a repeat on a quiet machine.

Overwriting written blocks halves the latency, but only for a log that recycles segments. A growing store would have to write
every segment twice, so it was not built.

## Torn tail or corruption

Stopping at the first bad checksum, as many logs do, silently drops acknowledged entries after a flipped bit. Failing whenever a
valid record follows a bad one is wrong too, because a power loss can keep a later block of a group and lose an earlier one. So each
record carries the offset that was durable when it was appended, and only damage below such an offset is corruption. The search for
later records passes through user data, so header checksums are seeded with a random salt and the offset: an uploaded copy of a
segment does not parse.
