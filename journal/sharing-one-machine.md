# Forty nodes on 32 cores

## Problem

During a drain on one machine, 23% of the cores were idle in every 100 ms, and yet a node's threads waited in the kernel's run queues
for as long as they ran. Half of that waiting was in waits above 1 ms, mostly behind a thread that ran for more than 1 ms. A write needs
about twelve wake-ups in series, so its p99 collects several such waits. Of 813 µs per write in a steady profile, the generator included,
the Go scheduler took 127 and the runtime's monitor thread 41. That thread made almost half of a node's context switches: each fsync
restarts its polling in sleeps of 20 µs.

## Method

Identical runs differ by 8% here, which had hidden every small gain. So a setting was given to the odd-numbered nodes only, and their CPU
time was compared with that of the even ones in the same run. With no setting the two differ by 1%. The load was 21,000 writes/s on
2 x 14 nodes and 24 cores, and each figure is one run. The method cannot compare latency.

| Setting | CPU of the primary's nodes |
|---|---|
| Timer slack of 0.3, 1 and 3 ms (the default is 0.05) | -5%, -9%, -15% |
| `GOMAXPROCS=1` | -24% |
| Polling the network at most once a millisecond (a patched runtime) | -7% |
| Huge pages for the heap | -3% |
| Releasing the processor before each fsync | 0% |
| `GOGC=300` | +1% |

## Decision

When the processes outnumber the cores, `dev` gives them 3 ms of timer slack, and starts a cluster's nodes 100 ms apart ([later 150](background-bursts.md)). A local benchmark
limits its generator to a third of the cores, which cut the generator from 3.3 cores to 2.5. A node on its own machine has none of this.

Slack and the generator's limit were timed together (40c9f5a against ceaeb5b, `bench steady`, 30,000 writes/s of 1 KiB, 2 x 20 nodes,
alternating, on a contended host):

| | CPU per write (µs) | Write p99 (ms) | Read p99 (ms) |
|---|---|---|---|
| Before | 621, 574, 611 | 506, 73, 43 | 397, 40, 22 |
| After | 532, 537, 554 | 45, 33, 21 | 20, 13, 7 |

The staggered start adds 1.9 s to the drain time. Its gain was not isolated: starts 0 to 60 ms apart gave a first-second p99 between 50 and
620 ms, and 100 ms gave 26 to 97 ms on a quiet host. An earlier version had rejected it as an artifact of one machine. So is the spike.

Both were removed later. They improved figures that no deployment on separate machines would see, and the stagger delayed the old
primary's elections, which the stale window now measures. Figures from before and after that change are not comparable.

## Rejected

| Change | Why not |
|---|---|
| `GOMAXPROCS=1` | A compaction holds the only processor for 10 ms at a time: p99 was 200 to 380 ms on a nearly idle machine. |
| Polling once a millisecond | It tightens the tail, but the median read rises from 0.9 to 4.1 ms, and it needs our own poller. |
| Scheduler slices of 200 µs, with or without a batch class for the old primary | No change in the drain's p99 (22 to 43 ms a second). |
| A second or third Raft entry in flight after 3 ms | The median write fell from 9.9 to 7.8 ms before the drain, for 6% more CPU. The drain's p99 did not move. One run each. |
| The old primary in the idle scheduling class | Its boot vanished from the tail (20 ms against 745), which proved the cause. But an unprivileged process cannot leave that class when it is promoted, and it would only hide load. |
| Writing zeros ahead of the log, for cheaper fsyncs | Not built: it doubles the bytes on a disk that already takes 550 MB/s during a drain. |

A wrong guess: that the tail followed the drain's rate, and a gentler pacer would pass the gates. See [pacing.md](pacing.md).
