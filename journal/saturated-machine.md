# Background work yields on a saturated machine

## Problem

With 2 x 20 nodes on 32 cores, the [governor](elastic-share.md) and the packed route raised a drain's write p99 to 1.0 to 2.4 s. The old primary has no users, so nothing limited it,
and the packed route's windows are too deep for the receiver's slowdown to reach the sender.

## Where the time went

The old primary takes 15 or 16 cores in each of its first two seconds, and the new one falls from 18 to 9. In the first second, applying its logs takes 8.0 cores, starting 2.1 and handshakes 2.0.
In the next, applying takes 3.5, and reading the dirty lists 3.4. The queue that forms then sets the p99 of the whole drain. The machine has 1.2 to 1.4 runnable threads per core before the restart, and 2.0 to 2.9 after it.

## Options

One run for each cell, on a quiet machine, without the final check. Cells are the drain in seconds, write p99 in ms, and the seconds until deletes are visible.

| Variant | 2.5M changes | 1.5M changes |
|---|---|---|
| Before | 13.0, 1,475, 7.4 | 9.1, 1,044, 6.2 |
| A fixed eighth in place of the governor | 13.1, 971, 5.0 | |
| The same without the packed route | 12.8, 938, 5.4 | |
| A fixed eighth, and a catch-up that does not yield | 17.2, 2,982, 7.0 (late syncs) | |
| A: the sender's batches follow the load | 14.4, 1,036, 6.1 | 13.9, 1,020, 6.9 (late syncs, profiled) |
| A, and B: followers replay on half of the threads | | 8.8, 766, 6.4 |
| A, and B on an eighth | | 8.8, 926, 6.2 |
| A, B on a quarter, and C: the governor is bounded at 2 | | 7.7, 1,065, 3.5 |
| A, and D: half of `GOMAXPROCS` without users | | 7.8, 643, 4.6 |
| A, C and D | | 6.8, 565, 3.3 |
| A, B on a quarter, and D | | 13.4, 319, 5.6 (late syncs) |
| A, B on an eighth, C at 4, and D | | 7.3, 430, 3.5 |

## Decision

All four, with B on a quarter and C at 4, in commit ee325783. They were [removed later](#removal). D gains most, because it also limits handshakes, the collector and everything else that no slice covers.
B alone is within the noise. C shortens the drain and the wait for deletes.

The signal is the number of runnable threads and not their wait, because stolen time lengthens waits on idle cores too. It is the same for all nodes of a machine, and known from a process's start.
A container with reserved cores on a saturated host therefore yields without need.

## What failed

- **A pause after each replayed batch of a shard.** A node replays nine shards at once, so it still took 16 cores. Three runs with 2.5M changes had a p99 of 709 to 1,294 ms.
- A wrong guess: that the load would follow the drain's rate. It stays near 2.4 while both clusters run, so A acts as a fixed rate there.

## Removal

The rules could help only where processes share a machine, and slowed a container with reserved cores. [The order of replays](first-seconds.md) replaced B, and the governor has changed since.
The default `bench failback` on 32 cores, alternating, with encryption and without the final check. The host became quieter from run to run, which favors the second column.

| | With A, C and D | Without |
|---|---|---|
| Drain (s) | 19.1, 19.8, 16.2 | 20.1, 16.0, 13.7 |
| Write p99 (ms) | 897, 664, 684 | 2,245, 1,491, 514 |
| Deletes durable (s) | 10.5, 6.6, 7.0 | 5.7, 5.5, 5.2 |
| The host's delay of the virtual processors (s) | 199, 67, 9 | 146, 18, 2 |

So the removal is a trade-off. Deletes are durable sooner in every pair, and the drain in two. The p99 is over twice as high in the two pairs with a busy host.

Pacing the sender by the Go scheduler's latency was not built. Stolen time raises that latency too, so it would slow the senders that already end a drain last, and a sender on its own host has idle cores anyway.

## Following the process's own run-queue delay

A node without users divides its threads' time in run queues by their time on cores, while the machine is at least 70% busy. From a ratio of about 0.7 it paces a backlog's batches,
spreads followers' replays over 6 s, reads corrections no faster than their schedule, and halves `GOMAXPROCS`. The default `bench failback` on 32 cores, without the final check.
Both variants also [limit urgent commands](first-seconds.md).

| Variant | Write p99 (ms) | Drain (s) | Deletes (s) | The host's delay (s) |
|---|---|---|---|---|
| Before | 688, 889, 4,555 | 15.8, 17.0, 26.4 | 5.6, 5.8, 6.8 | 6, 1, 428 |
| Without halving `GOMAXPROCS` | 1,622, 692 | 21.4, 19.6 | 5.1, 5.0 | 2, 1 |
| All | 506, 1,180 | 17.6, 21.5 | 5.0, 7.1 | 1, 92 |

One more run each of the first and last rows reached a timeout of 150 s, with delays of 1,252 and 660 s. One good run shows no gain, and the drain's tail is longer, so it was not kept. It is commit d800c061.
The peak of the first two seconds remains: the old primary takes about 23 cores in its first half second. From the fifth second on, p99 was mostly 100 to 400 ms instead of 200 to 1,000.

## Without any rule

Commit 648f2b38 ran alternately with e19a6ed, with the final check. The host's delay is the time for which the machine's cores waited for the host's.

| Build | Drain (s) | Write p99 (ms) | Deletes (s) | The host's delay (s) |
|---|---|---|---|---|
| e19a6ed | timed out, 21.0, 20.9 | none, 1,114, 606 | none, 21.0, 20.9 | 2,080, 8, 17 |
| 648f2b38 | 21.7, 19.9, 18.9 | 4,178, 3,441, 1,122 | 6.8, 6.1, 5.6 | 205, 73, 5 |

In an earlier series ee325783, which had the rules, took 15.4, 16.1 and 16.3 s with a p99 of 424, 590 and 309 ms. So one machine has become worse in both figures.
The removal of the rules is one cause. Encryption, eight entries in flight and fair admission also lie between the two commits, and were not timed apart.
