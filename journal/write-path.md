# The CPU time of a write

## Problem

A drain has only the processor time that users leave. A write of 4 KiB cost 880 to 1,100 µs on both clusters together, against a goal of 800, and one machine did not sustain 60,000 writes a second.

A profile with kernel stacks (`perf record -g`, 2 x 3 nodes, 4,500 writes a second) shows where the time went:

| Part | Share of both clusters |
|---|---|
| Clients' connections: HTTP, signatures, the gateway and sockets. A sixth of it is the benchmark's lag probes | 27% |
| The Go scheduler, and its monitor thread | 9% and 9% |
| The log's writes and syncs | 15% |
| Connections between nodes | 12% |
| Applying on six replicas | 10% |
| The Raft loop | 9% |

No function of the product has 1% by itself. Context switches and wake-ups in the kernel have 18%. A saturated machine, on which few threads sleep, needs 340 to 360 µs, so the rest is the price of waking.

## Options

The runtime polls with short sleeps. Its monitor thread sleeps for 20 µs at a time after every blocking system call, and an idle thread sleeps for 3 µs before it steals a goroutine that has just become runnable.
While that thread sleeps, the runtime wakes no other. Linux may end a sleep late by the thread's timer slack, which is 50 µs by default.

Each variant ran three times in turn on a quiet machine of 32 cores, for 6 s or 5 s. The checker found no violation.

| 2 x 3 nodes, 4,500 writes/s of 4 KiB | CPU per write, µs | Write p50, ms | Write p99, ms |
|---|---|---|---|
| Before | 1,097, 1,024, 1,076 | 3.0, 2.6, 2.8 | 6.5, 5.3, 5.7 |
| A slack of 1 ms for the monitor thread only | 1,052, 975, 1,056 | 2.8, 2.6, 2.7 | 5.9, 5.3, 5.4 |
| 250 µs for all threads | 1,043, 955, 1,041 | 3.0, 2.5, 2.9 | 5.8, 5.1, 6.2 |
| **1 ms for all threads (kept)** | 936, 863, 932 | 3.4, 2.8, 3.0 | 6.5, 5.7, 6.1 |
| A profile-guided build | 1,073, 1,010, 1,103 | 2.8, 2.6, 2.9 | 5.3, 5.3, 5.3 |
| Huge pages for the heap | 1,077, 1,024, 1,024 | 2.8, 2.5, 2.5 | 5.4, 5.2, 4.9 |

| 2 x 20 nodes, 60,000 writes/s of 1 KiB | CPU per write, µs | Write p99, ms | Closed-loop preload, 1,000 writes/s |
|---|---|---|---|
| Before | 357, 341, 360 | 2,490, 1,012, 430 | 56, 60, 63 |
| **1 ms for all threads** | 336, 335, 336 | 285, 192, 234 | 64, 68, 69 |
| A profile-guided build | 339, 350, 360 | 1,860, 1,057, 369 | 53, 55, 63 |
| Huge pages for the heap | 339, 345, 352 | 1,286, 598, 132 | 55, 63, 67 |

Six failbacks of 200,000 changes alternated on seven cores of a busy machine, with 2 x 4 nodes:

| | CPU per write before the drain, µs | Drain, s | Write p99 during it, ms | Closed-loop backlog, 1,000 writes/s |
|---|---|---|---|---|
| Before | 902, 953, 971 | 3.3, 3.9, 3.2 | 48, 55, 73 | 28, 28, 28 |
| 1 ms | 723, 767, 672 | 2.8, 2.5, 3.5 | 90, 47, 40 | 23, 23, 28 |

The question for separate machines was whether the gain holds on nodes with eight processors of their own, and whether the monitor thread's delay shows in the stages of a write.
2 x 5 machines of 8 cores served 7,580 writes a second of 4 KiB, with encryption at rest. A temporary build changed the slack of all nodes every 3 s, about four times for each setting.

| Slack | CPU per write, µs | Mean queue and replication, ms | Syncs a second on a node |
|---|---|---|---|
| 50 µs | 1,126 | 1.09, 4.87 | 885 |
| **1 ms** | 1,011 | 1.22, 5.01 | 804 |
| 1 ms, but 50 µs for the monitor thread | 1,083 | 1.16, 4.98 | 779 |
| 2 ms | 1,010 | 1.30, 5.42 | 761 |

On the same machines, 2,048 closed-loop clients uploaded 52,400 objects of 4 KiB a second for 10 s. That is 10,500 for each node, with under 40% of its cores in the server.

## Decision

A node raises the slack of all its threads to 1 ms, unless the operator has set one. That costs 0.2 to 0.4 ms of median latency on a quiet machine.
The monitor thread also takes up to 2 ms to hand on the processor of a goroutine that blocks in a system call. That probably explains the slower closed loop above, whose nodes had two processors each.

A build without cgo sets the slack on its running threads. One with cgo cannot, and executes itself again, which takes 16 ms.

## What remains

**The goal of 800 µs is missed.** At 52,400 uploads a second the same ten machines spent about 320 µs on each. So two thirds of the 1,011 µs are still the cost of waking for 800 syncs, and their messages, a second on each node.
Commit 64c2604 measured the only large step: half as many entries and syncs saved 11% and added 1.7 ms to the median, and a fifth saved 26% and added 8 ms. These nodes have seven idle cores, and a drain is judged by latency, so the pace stays.

## What failed

- **The wrong guess was that the monitor thread is the cost.** It had 9% of the profile, but its slack alone gains 4%. Setting only that thread's slack would also need a privilege.
- **A profile-guided build gains nothing.** The profile came from all nodes of a failback. It compiles every package a second time, which took 279 CPU seconds beside the 261 of the ordinary build.
- **Huge pages gain about 2%**, which is within the noise. The runtime has no setting for them, so the trial advised a range of the heap at the start. `transparent_hugepage=always` has the same effect.

Commit 64c2604 ran Raft rounds and local reads on the goroutines that cause them, and padded the log, for 10% together and nothing on a saturated machine. That was not ported.
