# A drain into noisy machines

## The problem

On 2 x 40 machines, whose receivers lost a median of 22% of their processor time to their hosts, 20 million changes took 39.6 s against a limit of about 6 s.

| Observation | Cause |
|---|---|
| 1.7 GB/s from 6 to 21 s, with idle processors | A pack waits for the slowest of its ten fragments. On 16 receivers, 13 to 51 fragments waited for the disk's elastic share, and on half of them under one. Builders placed fragments at random |
| Receivers sent 49 MB/s each | They repaired 3,070 packs during the drain, reading 24.9 GB. The builders had written 4,150, and left out late fragments |
| Ten shards stood still until 30 s | 8% of the bodies took the plain route. A leader then had about twenty packs waiting for its network pacing, behind the repairs |

No failure was logged, so those bodies must have followed a verdict of a scarce link. The link was not scarce.

The question for separate machines was whether the changes keep a drain on the packed route under real stolen time, and whether postponing repairs shortens it.

## Placing fragments

The experiment ran in virtual time: 40 builders with six jobs each wrote to 33 stores, whose schedulers replayed the slowdowns and sync times of the real receivers.
It has no network limit, no repairs, and packs of a ninth of the size with the real disk time. Each variant ran once. The real run had about 200 packs a second, and 70% incomplete.

| Variant | Packs a second | Incomplete | Attempts for 10 fragments |
|---|---|---|---|
| Before | 254 | 85% | 11.4 |
| Only weighting by the nodes' write delays | 383 | 34% | 10.2 |
| Only a spare node after 1.5 times the median | 282 | 39% | 14.1 |
| Both | 433 | 10.5% | 13.1 |
| Both, and canceling the slower attempt | 450 | 7.5% | 12.9 |
| **The same after 2.5 times the median** | 438 | 8.5% | 12.1 |
| The same with the fourth power of the delay | 426 | 9.7% | 12.1 |

Delays that ride on the replies to pieces would need no probes, but a builder would learn of an avoided node only by writing to it, and 40 builders doing so keep it full. That was not built.
Five nodes have no spare, so this change never ran on separate machines. [Grants](fragment-grants.md) replaced the probes, and kept the spare.

## Telling stalls from a full link

In virtual time, one shard drains 48 MiB while each receiver's replies get an exponential delay, drawn every 10 ms. The cells give the seconds for three seeds, and the packs on the plain route.

| Variant | Mean delay 10 ms | 20 ms | 40 ms | No delay, 20 MiB/s |
|---|---|---|---|---|
| Before | 2.6-3.1; 0-5 | 3.7-5.0; 5-7 | 25-28; 31-33 | 6.0 |
| Only the window follows the minimum of two round trips | 2.4-2.5; 0 | 2.8-3.4; 4 | 7-13; 9-17 | 6.8 |
| Only the meter follows that of four, and allows 1.25 times the shortest | 2.6-2.9; 0 | 5.7-6.5; 0 | 18-25; 6-31 | 6.3 |
| **Both** | 2.3-2.4; 0 | 3.3-3.4; 0 | 11-16; 0-5 | 6.8 |
| Both, with four round trips for the window | 2.1-2.3; 0 | 2.9-3.3; 0 | 5-12; 0-5 | 7.1 |

The filter has a cost on a link that is really full. At 10 to 30 MiB/s, this drain takes 0.1 to 0.8 s longer, and builds up to two more packs before the verdict.
At 20 MB/s and 40 ms, the median queue grows from 26 to 29 ms and the longest from 29 to 65 ms. Four round trips gave 32 and 98 ms, which pulls would pay, so two were chosen.

A link also stays ample for 5 s after a fast period. That has a unit test, and no measured gain of its own.

## A builder that fails at once

With the filter, 139 MB still took the plain route on separate machines, from the two neighbours of a slow sender. A builder that found its link scarce refused each job at once, and
that counted as no sample. So it looked idle and got every job, and each refused pack took the plain route. The stalled shards at full size also had adjacent senders.
Such a refusal now counts as a failure, and the leader assigns the pack again. In virtual time, a capped builder caused 5 plain packs and a failing one 3. Both now cause none.

## Separate machines

2 x 5 machines, 1.5 million changes with 2.6 GB, 7,500 writes a second, 40 ms. No run had a violation, and none passed the latency gates.

With one slow sender and one slow receiver, on one set of machines, **one run each**. The receivers' median stolen time differs so much that only the plain bytes and the repairs are comparable.

| Build | Stolen | Drain | Plain route | Repairs | Write p99 before and during |
|---|---|---|---|---|---|
| Before | 36% | 44.4 s | 880 MB | 147 | 108 and 446 ms |
| Placement and filter | 4% | 27.6 s | 145 MB | 106 | 52 and 233 ms |
| The same, postponing the repair of omitted fragments | 7% | 34.3 s | 0 | 0 | 61 and 426 ms |

Postponing cut the receivers' traffic from 30 to 20 MB/s, but showed no gain in time and leaves packs with less redundancy. It was dropped.

With one slow sender and quiet receivers (1 to 9% stolen), on another set, alternating:

| Build | Drain | Plain route | Write p99 before | During |
|---|---|---|---|---|
| Before | 11.0, 9.6, 10.0 s | 288, 0, 538 MB | 18, 14, 21 ms | 44, 55, 28 ms |
| All changes | 9.9, 9.8, 10.2 s | 0, 0, 0 | 28, 17, 45 ms | 66, 49, 76 ms |

So the false fallback is gone, but on quiet receivers it had cost no time. The p99 was higher in two runs of three, before the drain too.

## A growing window is no full link

The verdict was still "scarce unless 32 pieces of fragments show no queue". So any first second with fewer pieces was scarce, and so was any second of plain bodies, which gave no round trips.

- `TestStallingReceiversAreNoScarceLink` failed in 8 of about 110 runs before the filters. Its stalls could keep the smallest window at two pieces, so that only 22 returned. With the filters it passed 140 runs of 140, but the rule remained.
- At a round trip of 150 ms the window always grows that slowly. In virtual time, 400 MiB of 8 KiB bodies took the plain route at 12.9 MB/s on a link without a limit.

Now every link reports its round trips, and a period with too few lasts up to 2 s. The same backlog stays on the packed route, at 20 MB/s. That is the limit of the simulated sockets' 1 MiB buffers, with three copies over three connections.
With 16 MiB buffers it drains at 46 MB/s, and at 156 MB/s with 40 ms. A shard's window of 192 MiB in place of 64 changed neither: about 3 s go to the growth of the probe's window and then of each path's.
**The cost:** 1 MiB bodies now leave the plain route at 150 ms too. With the small buffers and three copies, that took them from 30 to 18 MB/s.

## A short failure moved a whole window

When packs failed, the bodies of all packs in a shard's window took the plain route, on which a noisy leader sends only 8 to 15 MB/s. Now three packs go at a time, and the others are built after all if the failure ends meanwhile.
In virtual time, after a failure or a scarce link of about a second, the standby built none of ten packs before, and now builds at least six.
A floor for the leader's pacing was considered. At the usual slowdown of 2 to 5 it would only double that rate, and it would also apply to repairs, so it was not built.

## A peer with full disks

Each refused object had a backoff of up to 10 s, so 8,192 of them for each node kept the link busy. With 300 bodies of 128 KiB, the link carried 79 MB in 20 s.
Retries now share one pace for each shard, and the same test passes its limit of 7.9 MB. Each success admits four further retries.
