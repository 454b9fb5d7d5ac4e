# When the processors are short

## Problem

The scheduler was tuned on separate machines with idle cores. With 2 x 20 nodes on 32 cores, the default failback drained in 25.7 s with a write p99
of 4 s and 2,365 failed requests (one run, in which the drain's limits were also raised after 9 s). A slice is charged its own wall time, but most of an
offer's cost comes later, in messages, syncs and applying. So the drain hardly slowed on saturated nodes.

## Where the processor time went

`bench steady`, 30,000 writes/s of 1 KiB, 6 s, one run each. The old batching is one entry in flight, and commits min(5 ms, 4 x their duration) apart.

| Build | Timer slack | CPU per write (µs) | Write p99 (ms) | Cores of the runtime's monitor threads |
|---|---|---|---|---|
| 63c24dd | 3 ms | 521 | 16 | 0.4 |
| 63c24dd | default | 623 | 18 | 2.2 |
| New, old batching | 3 ms | 559 | 17 | 0.4 |
| New, old batching | 3 ms for the monitor thread only | 576 | 21 | 0.5 |
| New, old batching | default | 654 | 26 | 2.3 |
| New | default | 715 | 30 | 2.7 |

Removing the benchmark's slack cost 17 to 20%, the second entry and back-to-back commits 9%, and everything else 5%.

## Decision

Every slice and every group commit times one `runtime.Gosched`. The mean's excess over 0.1 ms is the contention. It needs no platform code, and is zero in
virtual time. Counting only the part of each sample above 50 µs, the mean was 11 to 20 µs on idle cores and 120 to 250 during a drain.

| Response | Its own effect (one run per figure) |
|---|---|
| Elastic slices pause 128 times the contention | Not timed alone. With the next two, the drain takes 34 to 38 s at a p99 of 0.75 s, and no request fails. |
| One entry in flight | At 33,000 writes/s, 612 to 580 µs a write; p99 65 to 68 ms |
| Commits 64 times the contention apart, at most 3 ms | Then p50 15.6 to 11.1 ms, and p99 68 to 34 ms |

Where the nodes' own load fills their processors (2 x 3 nodes of two threads, 14,000 writes/s), the last two gain nothing: write p50 was 5.6, 6.6 and
481 ms without them (the last on untouched memory), and 7.1 and 9.1 with them. On idle cores it was 2.3 ms before and 2.4 after.
The change has not been timed on separate machines.

## What is left

The default failback without its final check, one run per row, at 37907e5 unless stated. The host's delay is the time that the virtual CPUs waited during the whole run.

| Variant | Drain (s) | Restart (s) | Write p99, and its median second (ms) | Host's delay (s) |
|---|---|---|---|---|
| 63c24dd without staggered starts and slack | 40.8 | 1.6 | 508, 57 | 244 |
| Staggered starts | 38.0 | 5.8 | 1,163, 93 | 45 |
| The same with 41 offer batches in flight, one entry and commits 4 ms apart | 39.6 | 5.5 | 627, 97 | 108 |
| Staggered starts and slack | 29.5 | 6.0 | 473, 67 | 2 |
| The same again | 51.0 | 5.9 | 1,065, 133 | 154 |
| All of these together | 32.5 | 5.6 | 508, 76 | 46 |

We had blamed the simultaneous boot, but the spike only moves to the third second. So this is a regression of the product too: the restart takes 2 s longer than
that of 63c24dd, with or without the stagger. The likely cause is that the old primary has no users, so nothing limits its elastic work, whereas the pacer
also limited the sender. In a profile of its first two seconds, applying took 36% and reading offers 23%.

## Rejected

| Change | Result |
|---|---|
| Commits up to 10 ms apart | The drain's typical second had a p99 near 75 ms instead of 105 to 125. But on those self-loaded nodes write p50 rose from 5.6 to 21 ms: large batches lengthen the run queue, which sustains the interval. |
| No threshold under the mean | Write p50 rose from 2.3 to 2.7 and 3.3 ms on idle cores. |
| An interval that follows the disk's delay | Twice the commit's duration took p99 from 19 to 13 ms here, where 40 logs share a disk. A log with its own disk would only wait. |
| 1 ms of timer slack in every node | 10% less CPU on idle cores, but write p99 5 ms instead of 4. |
| Slack for the monitor thread alone | 12% less CPU. It needs `CAP_SYS_NICE` and a guess at the thread's ID. |
| `GOMAXPROCS=1` | 15.5 cores instead of 18.5, with a p99 of 57 to 88 ms before the drain. |
| Reading the sender's batches in slices | The first three seconds' p99 was 582, 338 and 46 ms against 590, 360 and 154, and the drain took 21 s against 17. |

A wrong guess: that pausing the drain would restore the latency. With five slices a second the nodes still used 22 cores, and the queue hardly shrank.
