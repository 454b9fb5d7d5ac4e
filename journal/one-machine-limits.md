# What limits the default failback on one machine

## Problem

With 2 x 20 nodes on 32 cores, commit ee325783 drained in 15 to 16 s at a write p99 of 309 to 590 ms, and 648f2b38 in 19 to 22 s at 1,122 to 4,178 ms.
The [rules for a saturated machine](saturated-machine.md) had been removed between them, and encryption at rest added. The target is 15 s and 100 ms.

## Method

Commit d468c6bf got switches, and skipped the final check. A script sampled each cluster's and the generator's time on cores and in run queues, and the disk's counters.
Each variant ran once, in four series on fresh machines. **The same code varies as much as most variants do,** so only effects that show in the per-second samples count.

## Where the time goes

One run of the unchanged code, on a quiet host. It drained in 19.9 s at a write p99 of 1,630 ms.

| Seconds from the restart | Before | 0 to 2 | 2 to 6 | 6 to 10 | 12 to 14 |
|---|---|---|---|---|---|
| Cores of the old primary | 0 | 16 | 12 | 7 | 3.5 |
| Cores of the new primary | 14 | 11 | 15 | 18 | 12 |
| Cores of the generator | 3.7 | 1.9 | 2.0 | 2.5 | 2.4 |
| Idle cores | 13 | 2 | 3 | 4 | 13 |
| Threads that wait for a core | 8 | 61 | 58 | 47 | 16 |
| MB written a second | 188 | 260 | 470 | 800 | 353 |
| Flushes of the disk a second | 2,650 | 2,300 | 2,400 | 2,500 | 79 |
| The worst second's write p99, ms | 16 | 1,130 | 1,491 | 1,466 | 1,761 |
| That of a TCP echo within the generator | 1 | 358 | 248 | 174 | 3 |

**The processors limit the first ten seconds.** The kernel shares cores among threads. The old primary keeps about 40 runnable, so the new primary and the generator get less than before the restart.
A queue of a second forms at once, and the drain leaves nothing to clear it with. The echo shows that part of that queue is the generator's own: eight of its ten threads are runnable, and get two cores.

| The old primary's first 2 s, from a profile | Core-seconds of 32.7 |
|---|---|
| Applying: its own logs, and the new primary's catch-up | 11.6 |
| Looking up the records of corrections | 6.2 |
| Filters for pulls; evaluating the catch-up's offers | 1.6; 1.6 |
| The client's side of handshakes | 1.3 |
| Within the above: reading blocks of the index; decrypting files | 6.4; 2.9 |

Decrypting is 9% of that, and 6% of the old primary's next ten seconds. Encryption at rest is 1% of the new primary's time.

**The disk limits the rest.** Its [token bucket](elastic-share.md) was empty after 8 to 14 s, and 4 to 8 GB, in at least seven of the 15 runs. It then takes about 400 MB/s and 100 flushes a second, with a third of the cores idle.
The users alone write 190 MB/s into one cluster's logs, and their replication adds to that. A whole drain writes about 9 GB. The runs that ended within 16 s were all on the first machine.

## Options

| Machine | Variant | Drain, s | Write p99, ms | Observation |
|---|---|---|---|---|
| 1 | Unchanged, profiled | 15.5 | 1,491 | |
| 1 | 3 ms of timer slack | 15.4 | 631 | The users cost 12.6 cores in place of 13.9 |
| 1 | No encryption | 19.5 | 453 | The old primary takes 15 cores in its first 2 s, in place of 17 |
| 1 | **The old primary at nice 10** | 13.9 | 309 | |
| 2 | W, and blocks of 4 KiB in level 0 | 26.0 | 2,294 | 1 to 4 cores were stolen |
| 2 | The same, and the old primary's background work pauses above 0.38 cores a node | 18.3 | 1,163 | From the third second it takes 8 cores. The first two are unchanged |
| 2 | **The old primary in the kernel's idle class** | 18.6 | 522 | 24 to 137 ms in the first 6 s, although it gets 10 cores |
| 3 | N | 54.1 | not recorded | 4 to 12 cores were stolen |
| 3 | N and T | 22.1 | not recorded | Requests failed |
| 3 | N and S | 19.2 | not recorded | Requests failed. The generator gets 3 cores, and the new primary no more than before |
| 3 | S and T | 17.8 | 1,647 | 196 to 520 ms in the first 8 s. Then the disk stalled |
| 4 | Unchanged | 19.9 | 1,630 | |
| 4 | O and W | 19.3 | 1,548 | |
| 4 | O and W, and the slot rests for half of its busy time | 20.3 | 1,016 | |
| 4 | O, and blocks of 4 KiB | 18.3 | 635 | 12 requests failed |

| | Switch |
|---|---|
| W | The packed route's window holds 19,000 bodies. Its 128 MiB otherwise cover a shard's whole backlog here |
| N | All nodes at nice 10, which favors the generator |
| T | The old primary has one thread a node |
| S | The new primary asks the kernel for time slices of 0.7 ms, and the old primary is in the batch class |
| O | The old primary's lookups, elastic slices and followers' applies share one slot in each node |

## Decision

The server stays as it is.

- **The removed rules are the likely cause of the regression.** With one thread a node, which one of them imposed, the first seconds have about a third of the latency. Encryption adds a little.
  Eight entries in flight, fair admission and the governor's three signals were not timed apart.
- **Only the kernel's priority keeps the machine busy and the users served.** It needs a privilege to be undone after a failover. A standby gains nothing from it, and beside any busy process its drain would starve.
  So it helps only where both clusters share a machine, like halving the threads.
- **Pacing within the process does not reach the first second.** Leaders' replays, handshakes and filters remain, and they are the stale window. On separate machines they should run at full speed.

The failed request that was recorded had been refused within the generator after 34 µs, probably at its limit of 20,000 descriptors: it kept each node's peak of connections. It now closes idle ones at that limit.

## What failed

Smaller blocks, although a lookup decrypts a whole block. These ran side by side on an encrypted store of 150,000 records, on a busy machine, in µs of CPU time for each change:

| Blocks of level 0 | 16 KiB | 8 KiB | 4 KiB |
|---|---|---|---|
| `BenchmarkRestart/4`, two runs | 18.0, 19.4 | 17.0, 21.4 | 17.8, 13.4 |
| `BenchmarkRestart/75` | 9.6 | 10.6 | 9.1 |
| `BenchmarkReadBacklog` | 9.9 | 11.4 | 11.6 |
| `BenchmarkApply/merge` | 8.7 | 8.5 | 8.4 |

A wrong guess: that the generator's queue was the whole delay, because median and p99 were nearly equal. They are equal because it holds at most 8,192 requests in flight, and later ones wait in one queue.

## What stands in the way

A drain of 15 s needs about 130 core-seconds on the old primary alone, which is 9 cores. Users and their generator need 18, and the kernel leaves 3 or 4 idle while threads wait. That leaves one or two for merging on three replicas.
The same drain needs 600 MB/s from a disk that sustains 400 to 500. Both figures would have to fall by about a third, and no function takes a twentieth of the machine.
