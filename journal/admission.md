# One governor that follows users' tail latency

## Problem

At 0cf10cc a drained batch waited in eleven places. Each followed the delay of its own resource, mostly as a median, and none saw a user's latency.
On 2 x 5 machines a drain of 2.5 million changes took 23.0 s, and write p99 rose from 13 to 57 ms. Listings did not count as load, and no test failed when the drain stopped yielding.

## Design

Much of the added delay arises in a machine's network stack and its disk, where no priority in the process reaches. What the process controls is the rate and the evenness of what arrives.
So a batch waits once, at its sender, at a rate that the receiving cluster grants.

| Choice | Reason |
|---|---|
| A rate, not a credit for each batch | A credit takes a round trip of the link, and credits that return together make a burst |
| One governor for each cluster | Fragments and followers spread a shard's load over all nodes, so a node that slowed its own shards would not relieve itself. One node also has only four requests above its p99 in 200 ms |
| The leader of shard 0 | Every node of both clusters can already find it. Its state is rebuilt in 1.2 s |
| One unit of cost | From a receiver's profile: about one core for 100 MB/s of fragments, its tunnel included, and 30 µs for a record on three replicas |
| Flushes and compactions keep their own urgency | They must keep up with writes, so they are not elastic. Only their pause moved into this package |

A controller in each node was not built.

## Measurements

Every row is one run, without a violation. Other changes were made between the rows. Latencies are p99 in milliseconds, before and during the drain.
These are 2 x 5 machines of 8 cores, 40 ms apart, under 7,500 writes/s. Single machines lost up to 1.9 cores to their hosts.

| Rate | Drain | Last 10% | Writes | Reads | Pulled (limit) |
|---|---|---|---|---|---|
| 16, 70, 130 and 200 MiB/s a node in turn | 32.2 s | 4.8 s | 16.2, 28.5 | 13.1, 20.0 | 103 (71) |
| Governed, from 80 MiB/s | 27.0 s | 4.4 s | 18.6, 23.7 | 14.5, 17.4 | 106 (76) |
| Fixed at 135 MiB/s; helping replicas weighted by their backlog | 19.5 s | 1.2 s | 23.4, 31.7 | 21.4, 25.3 | 85.0 (84.9) |
| Governed, from 133 MiB/s; half the queue on the link; grouped pieces | 28.1 s | 2.2 s | 19.8, 24.8 | 16.6, 17.7 | 77.8 (77.9) |
| Governed as now | 21.3 s | 1.4 s | 15.9, 25.0 | 10.8, 14.8 | 91 (71) |
| The same, with 16 busy loops on one sender and one receiver from the restart on | 24.9 s | 4.4 s | 13.7, 57.6 | 11.1, 27.1 | 137 (67) |

Inside the nodes, write p99 was about 9 ms without a drain, 10 at 16 MiB/s, 14 at 130 and 25 at 200. So the gate of 5 ms is reached at about the rate of a 20 s drain on quiet machines, and below it on others.
Only the fourth row passed every latency gate. In the first four, the new primary's backlog passed its limit by up to 1.5%, because its first pack took 1.5 s. It now starts without packs, and stayed within the limit.
In the fifth row the first three seconds were the worst, and a plain TCP echo then had a p99 of 15 to 26 ms. In the last row, the sender was marked slow only after 17 s, and the receiver after the drain.

On 2 x 40 machines, 20 million changes took 36.1 s, and write p99 went from 50.2 to 53.0 ms. Stalls that left the median unchanged cut the rate to 23 MiB/s a node.
The governor now leaves out the slowest tenth of the nodes, and recovers faster after a stall. That has run only in a model at this size.

On one machine, with 2 x 3 nodes and 1.2 million changes:

| Rate | Drain | Writes | Reads |
|---|---|---|---|
| Steered by the count of late requests | 13.3 s | 3.4, 25.7 | 1.6, 5.8 |
| Fixed at 350 MiB/s a node | 10.7 s | 4.4, 10.8 | 2.1, 5.2 |
| Governed, on another machine | 18.8 s | 2.9, 174 | 1.4, 12.7 |

In the last run write p99 stayed under 10 ms until the disk had taken 840 MB/s. The disk then fell to 450 MB/s, the processors went idle, and writes took 100 to 250 ms. At the minimum rate that ended within a second,
and it returned with the rate. This is how a virtual disk with a token bucket behaves, although the host's settings were not visible. Logs share that disk with three copies of every fragment.
It is the probable cause of the p99 of 108 to 144 ms at 0cf10cc, which the slower drain of 63c24dd did not have. The page cache is not the cause, because these runs bypassed it.
Latency gives no warning before such a limit, so the governor meets it again every few seconds.

With 2 x 20 nodes the drain took 18.2 s, and write p99 rose from 7 to 733 ms. The restarted cluster takes 8 to 17 of the 32 cores, of which users needed 19, even at the minimum rate.

## What failed

- **Counting late requests, with a gain that grew in each direction.** The loop has a delay of three intervals, so the rate swung between 16 and 1,196 MiB/s. A fixed rate was both faster and gentler.
  The size of the rise, with a falling gain, comes close to a fixed rate.
- **Measuring the baseline again whenever the rate had halved.** A restart's noise set that off, and one stall during the measurement raised the limit for a minute. The baseline is now a median of intervals.
- **Giving unused rate to every flow.** While pipelines filled, each flow got a whole node's rate, and together they overshot by 60%. The following cut cost five seconds.
- **Writes of 128 KiB in place of 512.** Alternated within two runs, the median p99 was higher in three of four comparisons.
- **Three pieces for each receipt.** The median p99 went from 16.0 and 18.5 to 16.0 and 13.9 ms, over 3 s each. That is within the noise, and it would triple the smallest queue on a slow link.
- **Doubling an idle link's window in each round trip.** A model with mixed sizes still fell below 95% of its link in 5% of the runs. Shrinking by at most 15%, not 30%, ended that.
- The test of yielding found that a restarted primary shipped its first large bodies as steady replication, before it had learned the epoch.

## Repair

In virtual time, with 15 nodes of 240 MB/s (`TestRepairRate -repair-nodes 15`), repair reaches 363 MB/s without users, of a limit of 480.
With users it reaches 286 MB/s, and their p99 rises from 2.5 to 7.0 ms. [fragments.md](fragments.md#repair-on-15-machines) has the rates on separate machines.

## One machine at 2120454

Builds alternated on a quiet machine of 32 cores, in this order. The new benchmark routes to leaders, and that of 0cf10cc cannot. No request failed, and no completed check found a violation.
Writes and reads exclude the requests that pulled.

| Nodes | Build | Drain | Writes | Reads | Pulled | Stale window | CPU per write before | Gates missed |
|---|---|---|---|---|---|---|---|---|
| 2 x 3 | 0cf10cc | 11.3 s | 3.9, 171 | 2.0, 25 | 206 | 0.6 s | 1,030 µs | All for latency |
| | 2120454 | 8.5 s | 11.0, 12.4 | 2.2, 4.8 | 54 | 0.6 s | 774 µs | None, with a noisy baseline |
| | 0cf10cc | 15.5 s | 4.7, 213 | 2.1, 27 | 228 | 0.5 s | 1,008 µs | All for latency |
| | 2120454 | 13.2 s | 2.6, 123 | 1.3, 10.7 | 98 | 0.6 s | 748 µs | All for latency |
| | 0cf10cc | 7.8 s | 3.9, 19 | 2.0, 6.6 | 60 | 0.6 s | 1,005 µs | Writes, pulls |
| | 2120454 | 10.9 s | 3.0, 8.4 | 1.4, 3.6 | 51 | 0.5 s | 762 µs | Writes, pulls |
| 2 x 20 | 2120454 | 15.0 s | 9.9, 1,778 | 4.3, 1,737 | 1,663 | 1.3 s | 620 µs | All for latency |
| | 2120454 | 13.6 s | 16.1, 811 | 2.7, 762 | 893 | 1.8 s | 618 µs | All for latency |
| | 2120454 | 12.2 s | 6.1, 655 | 2.7, 602 | 745 | 1.7 s | 647 µs | All for latency |

With 2 x 20 nodes, the one run of 0cf10cc reached its timeout of 180 s on a contended host. [Its earlier figures](figures-1.1.0/one-machine.md#failback) had a lower write p99, of 379 to 700.

## Cutting only for the drain's own delay

On 2 x 40 machines the governed drains took 32 to 68 s, and one at a fixed rate took 17.9 s. A typical second's write p99 was 28 ms without a drain, 31 at the minimum rate and 36 at 64 MiB/s, where the governor settled.
The nodes' own histograms show why. They cover the baseline and the first 14 s of the drain.

| Run | Replication p99 of the median node | Of the fifth slowest | The five slowest nodes' share of the late writes |
|---|---|---|---|
| Governed, three runs | 16, 14, 15 | 22, 19, 27 | 59, 97, 79% |
| About 200 MiB/s | 17 | 44 | 63% |

So a few nodes on contended hosts set the p99, and only they are sensitive to the rate. Our first guess, that the p99 did not depend on the rate, was wrong for those nodes.
The senders' start also delays users while little is sent. The cuts of those seconds lasted, because the gain had decayed by then.

### Where a write waits

One drain on 2 x 5 machines changed its mode every 2 s, and the receivers logged every stage of every write. The extra bytes were discarded copies of fragments. Figures are the p50 and the p99 inside the nodes.

| Mode | Write | Heartbeat | Log commit | Write p99 of the slowest node, in its median 200 ms |
|---|---|---|---|---|
| No drain | 4.6, 11.9 | 3.3, 8.8 | 0.4, 3.8 | 12.8 |
| 25 MiB/s, with the disk writes of 150 | 5.5, 14.4 | 3.4, 14.6 | 0.5, 4.3 | 15.0 |
| About 25 MiB/s, with the network bytes of 150 | 6.1, 17.8 | 4.1, 14.7 | 0.5, 5.1 | 18.2 |
| 150 MiB/s | 8.0, 25.3 | 4.3, 18.2 | 1.2, 7.1 | 21.8 |

Receiving the bytes is about half of the delay. Pieces already arrive evenly: 8 in a median 5 ms, and 14 to 19 at the p99. Received packs are not checked during the drain.
A second drain at 150 MiB/s switched four changes independently every 400 ms. None helped, so none was kept.

| Change | Write p99 without, with |
|---|---|
| `SO_MAX_PACING_RATE` of 32 MiB/s on the fragments' connections | 19.4, 19.9; the first drain had suggested 25.3, 21.4 |
| Entries at most 1.5 ms apart | 19.3, 20.1 |
| Padding the log for commits of up to 128 KiB, which took their median from 0.9 to 0.5 ms | 18.8, 20.8 |
| Followers apply every 48 KiB, not 512 | 19.0, 20.4 |

Leaving out the writes near a garbage collection lowers the p99 of two drains by 0.3 and 0.8 ms, and those near a fragment's sync by 0.4. Neither was pursued.
Omitting one parity fragment would save a tenth of the bytes at 7 + 3, and cost a repair of every pack. It was not built.

### The changes

| Change | Reason |
|---|---|
| Fragments avoid up to a quarter of each failure domain's nodes, those with the slowest writes | Those set the p99. Five nodes leave no choice, so this gain is an estimate from the tables above |
| Up to the initial rate the median node decides, and the slowest may rise four times as much | A drain loads all nodes |
| The allowance follows the p99 of the whole baseline, stalls included | So does the gate |
| A cut is in proportion to the rate in use above the minimum | The start's delay does not depend on the grant |
| A constant gain; a probe measures the baseline again and leaves the rate | Returning to the initial rate made a harmful drain swing between 16 and 137 MB/s in the model |
| A flow under 1 MiB/s counts as idle | Scans for packs to repair froze the baseline |

`TestNoisyHostsDoNotSlowTheDrain` models these machines. The former controller takes 22 to 29 s in it, so the model is milder than they were. The new one takes about 18 s with six seeds, and 21 and 24 s with two.
Three other rules were tried in it. A limit on the pooled p99 let three stalled nodes of 40 stop the drain. Comparing the median node with the slowest nodes' baseline took 18 s with every seed, but exceeded the allowance on equal nodes.
Ignoring the first interval of each stall gained 0.4 s.

On 2 x 5 machines the drain then took 16.6 s at about 170 MiB/s. Clients' write p99 rose from 17.0 to 24.8 ms, against a limit of 22.0, and their reads passed. Pulls had 89 ms against 73.
The governor had seen a rise of about 5 ms, so a rate above the initial one now gets two thirds of the allowance.

With 16 busy loops on a sender and a receiver, an earlier variant of this controller had taken 28.5 s. This one took 44.4 s on other machines, with a write p99 of 19 to 29 ms from the fifth second until the loops ended, against 13.
Quorums without the starved node took most of the allowance, and the rise was the same at 80 and at 45 MiB/s, but too small to start a probe. A rate that has lost a third after 9 s now starts one.
The next run took 33.2 s: the rate was below 35 MiB/s from the 5th to the 12th second, and about 144 from the 15th. That misses the limit of 1.5 times the normal time.
A probe as soon as a node is marked slow should save about 5 s. It was not tried.

## Cuts that give no relief

With that controller, [the drains on one machine](sharing-one-machine.md#at-7334f83) took 15 s with 2 x 3 nodes and 28 s with 2 x 20. Traces of its decisions showed two causes.
An excess is the rise of a node's p99 as a multiple of the tolerated rise.

With 2 x 3 nodes and a fixed 420 MiB/s, the drain took 9.0 s, and write p99 went from 2.6 to 9.6 ms. So neither the sender, the link nor the merge was the limit.
The slowest node's excess was about 1.0 at that rate, and 0.9 at 180. Both exceed two thirds, so the rate stayed at its initial 180.

With 2 x 20 nodes the probe came after 2 s, and left the rate at the minimum. The tail then varied by more than the allowance, so steps up and down cancelled for 8 s.

| Change | Its own gain, in the model |
|---|---|
| Above the initial rate, the mean of the median and the slowest node gets the whole allowance | A mean of 219 MiB/s in place of 146, where the tail barely depends on the rate |
| The full gain at an excess of 0.5 or 1.5, not of 0 or 2 | 278 in place of 219 |
| A probe that still finds an excess above 1 undoes the cuts. Up to the initial rate, the work may then add as much delay as remains at the minimum | 150 in place of 39 under a varying delay with another cause |
| A probe once the rate has fallen to a quarter without reaching the allowance | With 45% more delay, as from a starved node, the rate is back within 5 s. Before, the probe came at 9 s |
| The sender's read-ahead follows a new rate during a pause | A pause that began at the fallback rate ends 20 ms after the first grant, in place of lasting 1 s |

Undoing the cuts from an excess of 0.5 let a harmful drain return to the initial rate with seven of eight seeds.
None of this has run on separate machines. The first change gives up the margin for clients that their p99 of 24.8 ms had suggested there.

These runs alternated on an otherwise idle machine, in this order, with the final check. No completed run had a violation or a failed request.
Latencies are p99 in milliseconds, before and during the drain. Writes and reads exclude the requests that pulled.

| Nodes | Build | Drain | Writes | Reads | Pulled | Host's delay | Gates missed |
|---|---|---|---|---|---|---|---|
| 2 x 3 | 0cf10cc | 12.4 s | 7.3, 210 | 3.9, 23 | 272 | 27 s | All for latency |
| | 7d33430 | 9.9 s | 2.7, 116 | 1.3, 5.5 | 94 | 4 s | Writes, 50 ms, pulls |
| | 0cf10cc | 7.5 s | 3.6, 23 | 1.9, 7.6 | 61 | 3 s | Writes, reads, pulls |
| | 7d33430 | 10.6 s | 2.8, 145 | 1.4, 11 | 59 | 1 s | All for latency |
| | 0cf10cc | 7.8 s | 3.5, 90 | 1.8, 13 | 63 | 1 s | All for latency |
| | 7d33430 | 11.5 s | 2.9, 104 | 1.4, 8.3 | 103 | 5 s | All for latency |
| 2 x 20 | 0cf10cc | The run reached its timeout of 185 s | | | | 156 s | |
| | 7d33430 | 20.7 s | 11, 428 | 6.1, 340 | 434 | 54 s | All for latency |

Two earlier runs of the same controller omitted the check. With 2 x 3 nodes on a contended host, the drain took 12.1 s at a write p99 of 11.4 ms.
With 2 x 20 nodes and 2 million changes it took 13.0 s at 227 ms, where the former controller had taken 14.9 s at 494.

**The goals of 9 and 15 s and the latency gates are still missed.** With 2 x 3 nodes each second's write p99 was 7 to 14 ms, except in the last one or two, which had 99 to 186.
A smaller drain showed no burst of writes at its end, so the disk's throttle remains the probable cause. It was not confirmed, and the fixed rate did not meet it on another machine.
With 2 x 20 nodes the processors are saturated: the median node's excess was near 0 at 16 to 20 MiB/s, and reached 10 to 20 soon after the rate had passed 30. There a faster drain does delay users.

A catch-up of 50,000 objects without users took 0.70 and 0.93 s. Single runs had taken about 1.0 s before these changes and 0.55 s before the read-ahead was paced. What remains of that difference was not isolated.
