# The cost of a small write

## Problem

On 2 x 5 separate machines at 7,500 writes/s of 4 KiB, routed to their leaders, a write cost 1,302 µs of server CPU. The goal was 700 µs with a median
of two round trips plus 2 ms. **Both were missed**: the changes below save 10%.

We expected the ten copies of the body to matter. In a kernel-level profile of a primary node, copying and clearing memory took 4%. The Go scheduler took 23%, the
log's writes and fsyncs 18%, S3 connections 25%, the Raft loop 8% and applying 7%. No step of the front end that could be removed reached 1%. The node switched context
14,000 times a second for 2,000 requests. Making a goroutine runnable wakes another thread whenever a processor is idle, and an fsync waited for the disk three or four times.

## Method

Separate runs differ by more than most changes. So a temporary build changed its settings on all nodes every 2 s, and each figure is the median of five or six such periods
of one run. Latency runs from the gateway's call to the shard's reply. A TCP echo took 2.1 ms.

| Setting | CPU per write (µs) | Context switches/s of a primary node | p50, p99 (ms) |
|---|---|---|---|
| Before, but with the Raft loop pacing the syncs | 1,294 | 16,300 | 3.9, 6.6 |
| Only padding the log with zeros | 1,263 | 15,900 | 3.6, 6.3 |
| Only rounds and local reads on the goroutine that causes them | 1,210 | 14,700 | 4.1, 7.0 |
| The latter, and Raft's frames written by the round | 1,175 | 14,000 | 3.8, 6.2 |
| **All of these (kept)** | 1,168 | 13,500 | 3.6, 6.6 |
| And half as many syncs | 1,113 | 11,400 | 4.3, 7.4 |
| Or half as many entries and syncs | 1,034 | 10,400 | 5.3, 8.7 |
| Or 224 rounds of entries and syncs a second, for 690 and 1,220 | 942 | 8,800 | 7.8, 13.0 |
| Or 126 a second | 862 | 8,200 | 11.3, 19.8 |
| Half as many syncs, and `GOMAXPROCS` 3 or 2 for 8 | 1,072, 988 | 11,600, 9,800 | 4.4, 7.3; 4.6, 7.8 |
| The kept setting with a timerfd in place of Go's timers | 1,251 | 17,200 | 3.7, 6.5 |

Half an hour later the kept build ran alone for 30 s: 1,239 µs, and at the client a p50 of 9.2 ms and a p99 of 20.0, with reads at 4.2 and 14.1 and echoes at 2.5 and 6.4. The first
run had 7.7 and 16.4 ms, with reads at 2.8 and 8.1. The generators' own delay had doubled, so the two are not comparable.

## The floor

A saturated machine, where few threads sleep, spends 360 µs on a write of 1 KiB. That is the work itself: one and a third requests, and logging and applying on six replicas.
The rest is the price of waking an idle core for each event. The table shows that even a fifth of Raft's events leave 862 µs, because each request still wakes a thread on
arrival and for its reply. `GOMAXPROCS=1`, which removes every hand-off between threads, gave 776 µs at a p99 of 52 ms. So at this load 700 µs needs requests to wait. The nodes have
six idle cores and a drain is judged by latency, so we kept the latency.

These figures include the benchmark's lag probes, whose HEAD requests were 23% of a standby node's profile.

## Why 2 x 3 nodes had become more expensive than in 63c24dd

That release spaced its syncs up to 5 ms apart and kept one entry in flight. Pacing now follows the replication time, which on an idle machine is so short that almost nothing is
batched. One build took 1,065 µs with 1,260 syncs a second on each node, and 630 µs when forced down to 93. On a quiet machine at 4,500 writes/s, alternating:

| | CPU per write (µs) | Write p50 (ms) | Write p99 (ms) |
|---|---|---|---|
| 63c24dd | 823, 794, 908 | 6.0, 4.1, 5.0 | 9.3, 6.8, 8.3 |
| 61ee423, routed to leaders | 861, 870, 968 | 1.6, 1.6, 2.0 | 3.4, 3.3, 4.0 |

## Padding

A stand-alone loop appended 7,300 bytes and synced, on ext4 without a journal.

| File | CPU per sync (µs) | Waits for the disk | p50 (µs) |
|---|---|---|---|
| Preallocated | 176, 177 | 3.5 | 556, 564 |
| Preallocated, with its final size | 133 | 3.4 | 412 |
| Zeros ahead, page by page (kept) | 107 | 2.1 | 313 |
| Zeros ahead, 256 KiB in one write | 92, 107 | 2.1 | 300, 323 |
| Zeros ahead with O_DIRECT | 148 | 3.2 | 469 |

After one large write the kernel accounted 263 KB of output to every sync, against 18. [An earlier entry](sharing-one-machine.md) rejected padding because it doubles the bytes. It now
stops once commits average 24 KiB, or are 10 ms apart: the first version also padded a nearly idle log, which a test of the space after `compact` caught.

## Rejected

| Change | Result |
|---|---|
| Stopping an overdue timer when another event runs the round | 1,273 µs against 1,266 |
| And one timer for entries and syncs | 1,304 µs, and 0.2 ms more |
| And delaying the leader's own sync | 1,292 µs |

## Sixty thousand writes a second on one machine

2 x 20 nodes took 358 µs a write before these changes and 360 after, with a p99 of 250 ms or more. **The goal of 100 ms was missed.** Most of that wait is in the generator: in one run
its median delay before sending was 247 of 336 ms, while a fifth of the cores were idle. With a thread for every core, in place of a third of them, p99 was 3,097, 253 and 199 ms against
3,572, 5,800 and 1,057, on a contended host. We kept the limit, because its effect on the failback benchmarks was not measured.

The limit has since been removed. On a quieter host p99 was 9,306, 2,753 and 2,089 ms with it, and 2,376, 360 and 297 without; the first pair lost a tenth of its CPU time to
the host. A TCP echo from the generator had a median of 106 to 133 ms against 7 to 13, because its ten threads waited for a core longer than they ran.

The goal is still missed. The servers take 21 cores at 360 µs a write and the generator over 4, and their threads wait 1.5 to 2.5 times as long as they run. A profile of saturated nodes
(2 x 6 on ten cores) shows no large step left:

| Share of the cluster's CPU | Primary, 77% of both | Standby |
|---|---|---|
| Handling requests | 35% | 1% |
| Clients' sockets and HTTP parsing | 21% | |
| Applying | 8% | 14% |
| Connections between nodes, with the Raft rounds that they run | 8% | 20% |
| The log's writes and syncs | 5% | 15% |
| The runtime's scheduler and monitor thread | 5% | 22% |

Appends that carry only a commit index are already limited to one a tick, and followers already apply in batches. Halving the standby's messages, syncs and wake-ups could save at most 7% of the total, so it was not built.
