# Bursts of background work

## Problem

On a quiet host, most seconds of a drain on one machine had a write p99 near 15 ms, and a few had 40 to 50. Those few set the p99 of the
whole drain. A profile summed over the drain was flat, so we split one into half seconds by the task that each sample belonged to.
Nodes with equal load start the same task at the same moment.

## Changes

The figures are the peak cores of each task in a half second, from one profile before and one after (2 x 15 nodes, 24 cores).
The changes were timed together for latency, not alone.

| Task | Change | Peak cores before, after |
|---|---|---|
| Log compaction scans every row | It sleeps 15 times as long as it works (cae6bfd) | 5.2, 0.9 |
| The sender looks up 16,384 records at a time | The first lookup has a random length (046aa7d) | 3.3, 2.0, all of replication, after the boot |
| Flushing the memtables | It sleeps up to 16 ms per 64 KiB, not 4 (ef50dee) | 2.2, 1.4, with a variant that shortened the sleep later |

Three more changes came with them:

- **The pacer rose too far while the old primary booted** (8c823e0). It learns from a mean over all shards. While only a few drain, that mean
  hardly moves, and the rate could reach 16 times its reference. It now follows the square root of the delay, rises 4% an interval instead of 15%, and
  charges a sent object as much as a merged one. With a fixed rate and that charge, the boot's worst p99 was 12 and 22 ms in two runs, against 43 and 49.
- **Nodes that share cores start 150 ms apart** (f177f41). In one run the boot's worst half second had a p99 of 36 ms, against 43 to 75 in three runs
  at 100 ms, which also differed in their sync interval.
- **A segment is preallocated in two steps** (ba12247, [segment-log.md](segment-log.md)). Switching to one step during a drain took the mean
  commit from 1.25 to 1.01 ms.

## Result

4 million changes under 30,000 writes/s on 2 x 20 nodes, alternating. The host was contended during the first pair.

| Commit | Drain (s) | Write p99 before, during (ms) | Read p99 before, during (ms) |
|---|---|---|---|
| 49101dd | 22.5, 19.5, 18.7 | 13, 47; 11, 47; 11, 34 | 3.5, 25; 3.0, 28; 2.8, 16 |
| 3ef0a19 | 25.4, 22.2, 19.0 | 13, 30; 11, 21; 28, 24 | 3.9, 13; 2.9, 7.8; 3.3, 9.2 |

The second run of 3ef0a19 passed the gate on reads and the third that on writes, against a disturbed baseline. None passed both.
With 8 million objects the scan is ten times as long, and write p99 during the drain fell from 266 to 37 ms (one run each).

The square root cost something. Under a light load any drain adds about 3 ms, because a write then waits for the entry in flight, so 2.5 million
deletes and ACL changes took 27 s instead of 20. An offer without a body now counts half (3ef0a19). That is a priority, not a measured cost:
it has a fifth of the bytes, but needs no less CPU.

## What is left

The median write still rises by 3 to 4 ms, evenly through the drain. Under real-time scheduling of the primary and the generator, a second's p99 fell from 16 to 12 ms
for writes and from 5 to 1 ms for reads, with two stalls of 82 and 164 ms. So the kernel's run queues are about half of the remaining increase.
That class needs privileges.

On a virtual machine whose memory is backed on first use, new page cache took 2 cores, and the p99 of one drain rose from 23 to about 36 ms
when it ran out of used pages.

## Rejected

One run or one phase of a run each, unless stated.

| Change | Result |
|---|---|
| Restricting nodes to groups or windows of 3 to 8 cores | Up to 15% less CPU, longer waits for a core, no lower p99 |
| Scheduler slices of 100 to 400 µs | Nothing |
| Three processors per node | Half as much waiting again in the run queues |
| A fixed sync interval of 3 ms | p99 26.5 ms against 27.4 |
| A second Raft entry in flight after 2 ms | A typical second's p99 was 18 ms against 20 in one run and no lower in another, for 5 to 20% more CPU |
| `SeekGE` for the sender's lookups | 11% less CPU at 750,000 records (three runs), 5% more at 4 million |
| Batches four times as large toward the standby (three alternating runs) | 323, 317, 331 µs per write at 60,000 writes/s against 329, 321, 330; catch-up 125,000 objects/s against 128,000 |
