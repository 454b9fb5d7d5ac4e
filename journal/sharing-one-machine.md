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

## The old primary's restart

### Roofline

Before the restart, the new primary takes 18 to 19 cores and 7 are idle. Replication to the old primary takes 4 of those. So a restart that takes more than a few core-seconds
overloads the machine, and a p99 of 100 ms allows for an overload of about 0.15 s in a whole drain. In a system-wide profile on a busy machine, the 20 restarting nodes had used 18 core-seconds after 2.5 s:

| Work | Share |
|---|---|
| Applying the log again, over half of it in lookups with an empty row cache | 23% |
| Merging the new primary's backlog | 16% |
| Looking up the records of the first offers | 11% |
| Opening the index and scanning the log | 8% |
| TLS handshakes | 6% |
| Filters of dirty keys | 5% |

Afterwards the profile is flat. On a sender, reading records takes 9 to 17%, applying 13 to 16% and the transport 16%. On a receiver, decoding and merging offers take 10 to 18%, and users most of the rest.

### Changes

- Followers spread their replay over 2 s, so the leaders' third of it ends first.
- The offer pipeline fills its window at twice its granted rate, and its lookups start at 1,024 to 2,048 records.
- The old primary postpones log compaction during its drain, as the receiver did. That scan had been 9% of a sender's profile with 2 x 3 nodes, and is now absent from it.
- The generator has a thread for every core, in place of a third of them, and routes without a lock.

These runs alternated on an otherwise idle machine, in this order, without the final check. The first six have 2 million changes and the others 1.5 million, so the restart weighs more than by default.
The first three changes were timed only together. The last column is the time for which the virtual CPUs waited for their host during the whole run.

| Build | Threads of the generator, a node | Restart | Drain | Write p99 in the first second, overall (ms) | Host's delay |
|---|---|---|---|---|---|
| Before | 10, 2 | 2.0 s | 9.1 s | 995, 1,360 | 12 s |
| The three changes to nodes | 10, 2 | 0.9 s | 10.4 s | 362, 717 | 2 s |
| Before | 32, 2 | 1.3 s | 7.7 s | 148, 182 | 0 s |
| The three changes | 32, 2 | 1.2 s | 9.4 s | 424, 208 | 0 s |
| Before | 10, 2 | 1.7 s | 9.6 s | 692, 602 | 0 s |
| The three changes | 10, 2 | 1.0 s | 9.2 s | 494, 418 | 0 s |
| The three changes | 32, 4 | 3.3 s | 8.5 s | 1,114, 2,376 | 40 s |
| And no lock | 32, 2 | 0.9 s | 7.3 s | 430, 422 | 4 s |
| The three changes | 32, 3 | 1.5 s | 7.3 s | 1,065, 938 | 8 s |
| And no lock | 32, 4 | 1.8 s | 8.0 s | 930, 852 | 12 s |
| The three changes | 32, 8 | 1.7 s | 7.2 s | 358, 1,044 | 12 s |
| And no lock | 32, 2 | 1.1 s | 7.9 s | 700, 573 | 16 s |

The restart is shorter in all three pairs, and the drain longer in two. The generator's threads probably help, on the evidence of two runs. The lock's effect is below the noise. **The goal of 100 ms is missed.**
A second of overload leaves a queue that takes two or three more to clear. Later seconds have a p99 of 50 to 300 ms, with 4 or 5 cores idle. The second run also met the disk's throttle.

### What failed

- **More threads for each node.** They should have spared the runtime's monitor thread its polling. They also let the restarting nodes take more, and every run was worse.
- **A wrong guess: that the generator's delay before sending, over half of the p99, was its own fault.** It keeps at most 8,192 requests in flight, which is 205 ms of load. Any longer queue in the servers shows as that delay.
- Not built: smaller flushes would shorten the replay, but add a sublevel that every lookup probes. Confining the old primary to a few cores would hide its load, as the staggered start did.

### Bytes on the disk

With 2 x 3 nodes, 4 KiB bodies and 705 MB to drain, the kernel counted these writes in one run:

| Writer | MB | Per drained byte |
|---|---|---|
| The new primary | 2,892 | 4.1 |
| The same, less its users' writes at the rate of the baseline | 2,185 | 3.1 |
| The old primary, which stores those users' writes | 560 | 0.8 |

Three nodes keep three copies of a pack, so 3.0 is the floor, and no change was made. A drain of 1.2 million changes in 9 s needs 730 MB/s from the one disk, before users' writes.

### At 7334f83

The governor's controller had changed too. These runs omit the final check, and no request failed. A further default run, with the check, reached its timeout of 170 s with a host's delay of 224 s.

| Setting | Restart | Drain | Write p99 before, during (ms) | Read p99 | Host's delay |
|---|---|---|---|---|---|
| The default | 1.2 s | 28.1 s | 10, 485 | 6.1, 220 | 99 s |
| 2 x 3 nodes, 1.2 million changes of 4 KiB | 0.5 s | 22.2 s | 3.1, 63 | 1.5, 6.3 | 44 s |
| | 0.5 s | 15.3 s | 3.2, 71 | 1.4, 5.2 | 2 s |
| | 0.5 s | 15.7 s | 3.0, 82 | 1.4, 5.3 | 1 s |
| 2 x 20 nodes, real sizes, 600 writes/s | 0.5 s | 22.1 s | 7.5, 913 | 3.3, 28 | 6 s |

**The drains are slower than [before](admission.md#one-machine-at-2120454), and the goals of 15 and 9 s are missed.** The default drained at about the minimum rate. With 2 x 3 nodes on a quiet host, each second's write p99 was 7 to 11 ms
for 13 s, near the governor's limit. After about 8 GB the disk's rate fell, and the next two seconds set the p99. [The controller caused the longer times](admission.md#cuts-that-give-no-relief).
