# Elastic work follows users' latency

## Problem

On one machine with 2 x 20 nodes, write p99 rose from 15 ms to 600 or more during a drain, and even under a tenth of the load. Elastic work had a fixed eighth of the processors, and each disk a window
that always kept it busy. Nothing saw a user's latency. On separate machines the same eighth, one core, was about to limit a drain of 10 s.

## Where the time went

A temporary build logged the stages of every write, the runtime's scheduling latency and flush stalls four times a second. A script read each thread's run and wait times from the kernel, and `perf` sampled all processes.
All figures are from a quiet virtual machine of 32 cores. There are three separate causes.

| Cause | Evidence |
|---|---|
| **The restarted cluster takes the users' cores** | Users need 16 to 18 cores and their generator 3. In its first two seconds the old primary takes 13 to 15: 5.4 replay its logs, 1.7 open connections. With sender-built packs that lasts four seconds. The new primary falls to 10 cores, and its threads wait 2.5 times as long as they run. A queue of 0.8 to 1.6 s forms, which takes 6 to 7 s to clear |
| **The disk has a token bucket** | With 2 x 3 nodes it takes 1,900 MB/s for three or four seconds, and then 500. Its queue grows from 12 to 24 requests, sync p99 to 93 ms, and write p50 to 66 ms, while 25 cores idle. A tenth of the load on 2 x 20 nodes once had syncs of 741 ms with 16 idle cores |
| **The machine is full with both clusters up** | The standby's own replication takes 5 to 7 cores, and 5 or 6 stay idle although 40 threads wait for one. Write p99 then stays at 100 to 200 ms, whether the drain writes 500 or 850 MB/s |

Flush stalls were absent in these runs, and the collector took 0.3 cores. With the old primary in the kernel's idle class, seconds 1 to 5 had a p99 of 47 to 91 ms, and the drain of 2.5 million changes took 15 s.

## Decision

Each node derives one **slowdown** from the latency of the writes that it leads: a factor of two for each baseline that is added. It divides half of the processors, and sets the depth of each disk.
[A later entry](write-tail.md) split that latency into three, and made the function linear.

| Choice | Reason |
|---|---|
| Users' latency, not the runtime's scheduling latency as in CockroachDB | Two of the three causes do not show in it: its p99 was 2 ms during syncs of 741. It is also high on a machine with stolen time, where a slower drain helps nobody |
| A function of the excess, not its integral | Integrating controllers on each node [drifted apart](pacing.md#control-laws). A governor for the whole cluster (64c2604) needed 1,930 lines and messages, and was slower than a fixed rate |
| Relative to the baseline | On machines with 20 to 50% of stolen time the slowdown was mostly 1 to 3, with a baseline of 20 to 45 ms |
| A root mean square | The maximum of an interval stays at one disk operation however rare those are |
| A second governor for the log's syncs | A leader that has excluded its own late disk sees no delay |
| Commands are limited by their apply time | One command for each entry limited a shard to three for each replication time, so a late follower set its rate |

## Measurements

"Fixed" is the same build with an eighth of the processors and no limit on disks. The runs alternated, and skipped the final check. Latencies are write p99 during the drain, in ms.

| Setting | Fixed | Governed | Governed, halving at 0.4 of the delay |
|---|---|---|---|
| 2 x 3 nodes, 1.2M changes of 4 KiB, 4,500 writes/s | 11.4 s, 186; 7.6 s, 177 | 18.1 s, 116; 12.8 s, 47 | 18.5 s, 115; 19.5 s, 197 |
| The same, in a typical second after the disk's burst | 160 | 28 | 21 |
| 2 x 20 nodes, 2.5M changes, 3,000 writes/s | 8.3 s, 154 | 10.1 s, 84 | |
| 2 x 20 nodes, 2.5M changes, 30,000 writes/s | 13.2 s, 979; 12.5 s, 774 | 27.5 s, 1,253 (2 to 5 cores stolen); 19.4 s, 1,458 | |

With a repair on a disk of 30 MB/s that the log shares, write p50 and p99 were 63 and 479 ms before, and 10 and 32 after (one run each; the baseline is 3 and 10). The repair took about 17 s.
With the final rules they were 12.9 and 27, against a baseline p50 of 2.5. During a node's removal they were 7.7 and 36, against 42 and 636, and it took 26 s in place of 16.

**The last row is a loss.** The governor cleared the queue faster (210 ms a second against 130), but then held the drain at a slowdown of 8 for a delay that the drain did not cause.
So a delay that lasts at a slowdown above 4, which is the former share, now counts as normal within seconds, where it had taken minutes. One run with that change drained in 15.9 s at a p99 of 2,441 ms.
Its queue was 1.4 s long after the first second, against 0.4 to 0.7 in the others, and never cleared. That queue is in front of the leaders, whose latency was about 50 ms, so the governor cannot see it.
**On this setting the governor has shown no gain, and each of its three runs was worse than both fixed ones.**

## What failed

- **The median duration as the cost of a disk operation.** Cached reads of 0.1 ms outnumbered writes of 17 ms, so nothing was paced. Each operation is now charged its own time.
- **Sizing a slice of the log by bytes, and pausing for a late flush with the old limit.** On separate machines the deletes of the first second then outran the flush, and a write's mean apply stage was 40 to 90 ms for a second,
  against 6 with the fixed share. Commits now stall at six times the flush size, not three, merges pause at twice, and elastic commands get half of an applier's time.
  With 2 x 3 oversubscribed processes, that took the apply stage's p99 in its worst second from 371 to 185 ms, and write p99 from 173 to 103 (one run each, without a stall). It has not run on separate machines.
- **Shrinking a window only when the shortest recent round trip is long.** In a model with both ends stalled half of the time, a link carried 121 MB/s in place of 69, and a peer 44 in place of 35.
  But behind a router that queues fairly, small messages never wait, so the window would never shrink. It was left out.
- A wrong guess: that a slower drain would restore the latency on a full machine. [An earlier entry](processor-contention.md) had made the same guess.

## What stands in the way

**A p99 under 100 ms on 2 x 20 nodes** needs the old primary to yield to another process. It has no users, and on its own machine its speed harms nobody. The idle class shows what that would gain, but it would help only here, so it was not built.
**The gates with 2 x 3 nodes** allow 5 ms. The drain writes about 9 GB, which the disk's bucket alone stretches to over 7 s, and latency gives no warning before the bucket is empty.

Not built: credits by remaining time. A node's shards share its processors evenly and the last one gets all, so the order within a node does not change its end.
The windows inside a cluster still follow round trips, and close under stolen time. On such machines they limit the plain route and repairs.
