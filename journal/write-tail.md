# What a slow write waits for during a drain

## Problem

No failback had passed the latency gates, and only the means of the stages were known. The question for separate machines: what do the slowest writes wait for, and on which node?

## Method

A temporary build recorded each entry's proposal, arrival, write, sync, acknowledgement, commit and apply on every receiver of the slice (2 x 5 machines, 2.5M changes, 7,500 writes/s).
Clocks were aligned by the shortest delays. A separate process on each machine timed its own timers, an overwrite with a sync, and UDP echoes. The machines lose up to half of their time to their hosts, and that changes within seconds.

## Where the slowest 2% waited

Milliseconds at the leader, through the follower that the commit waited for. Each run is a single one, and the second had noisier machines.

| | Before the drain | Its first 2 s | The rest | The rest, with 12 entries in flight |
|---|---|---|---|---|
| For room among the entries in flight | 15 | 22 | **39** | 12 |
| The network, both ways | 19 | 37 | **29** | **56** |
| The follower's log | 14 | 3 | 12 | 3 |
| The Raft loops and the leader's own log | 1 | 18 | 7 | 5 |
| Apply, and the wait for it | 1 | **157** | 10 | 10 |
| Share of these writes at one leader | 47% | 83% | 34% | **100%** |

- **The limit of three entries in flight doubled every stall.** A command that arrived during one waited for its end, and then for a round trip of its own.
- **The first 2 s were the corrections without a body.** They arrived as ingest, at 22 MB/s a leader, and passed every limit on elastic work.
- **A noisy leader sets the p99.** In the second run one node was marked slow. A second was nearly as noisy, and received a third shard.
- **The network's delay is outside the server.** An echo between two quiet receivers rose from a mean of 1.6 ms and a p97 of 2.2 to 3.2 and 8.3 ms, at about 200 MB/s of fragments each. To the noisy one it rose from 7 and 18 to 19 and 47.

Wrong guesses: the collector ran about once a second, and its longest traced pause was 4 ms. The log's write and sync took what the separate process's did, so they wait for no journal commit.
Fragments have their own connections. TCP's BBR paced the Raft connections at over 200 MB/s; a run with Reno showed no gain that could be told from the noise, and it was left out.

## Decisions

**Eight entries in flight.** The pacer still starts two for each replication time, so the others are used only during a stall. A burst of merges now begins with one command, not with 8 ms of them.

**Late nodes lead nothing.** Marking a node slow also takes its fragments, which narrows the code of a small cluster, so that mark must stay rare. Leadership alone is cheap to move since senders build the packs.
That reverses [an earlier finding](slow-nodes.md#marking-only-a-node-whose-demotion-pays), from the time when a leader encoded its shard's bodies. The threshold lies between the round trips of the two runs:
in the first one's baseline all nodes were within 1.3 times the median, and in the second's the two noisy ones were at 2.2 and 3.1 times.

The first rule used the slow nodes' round trip, the lower median over a node's peers. On 2 x 15 machines it marked the four noisiest. **On 2 x 40 it also marked nodes with almost no stolen time.**
Once a node's neighbors led nothing, its only measured peers were its noisy followers. Those marks used up the limit, and later slow marks then displaced true ones, so leadership moved onto nodes with half of their time stolen. That run had 39 changes of leader during the drain.

| Change | Reason |
|---|---|
| The shortest round trip to at least two unmarked peers | No peer can make a node late |
| The duration of syncs counts too | It involves no peer, and has thousands of samples. Before that drain, the six nodes above 2.25 times its median were the six with over 40% of stolen time |
| No mark displaces another, and a mark lasts at least a minute | Each change of leader interrupts a drain |
| No mark under heavy traffic | With real sizes on the slice, nodes with little stolen time were marked in turn, and the others then sent up to 340 MB/s, near their network's limit |
| Marks are applied in the order of their detection | Computing all leaders anew had also moved unrelated shards |

**A draining standby does not rebalance its leaders** in the first 30 s of their terms. Each change of a sender's leader cost its shard 2 to 4 s, and in one run on 2 x 15 machines two shards
returned twice to a preferred leader with 60% of stolen time. A slow or stalled leader still hands over. The gain was not measured.

**The governor has three signals.** One latency, a write's whole time at its leader, had slowed both records and fragments.

| Defect | Change |
|---|---|
| Without any drain, the slowdown's p90 was 2.3 to 4.3 on seven of ten nodes, because one stall raised it | The mean of ten intervals without the worst two, and a linear function in place of an exponential one |
| A leader slowed its own work for a noisy follower | It takes its fastest follower's latency |
| A follower did not know that it delayed commits, and one that led nothing never yielded | Its leaders tell it, unless it is excluded |
| Fragments in the network slowed the merging of records, which no other node can take over | Merges follow only the apply stage and the wait for a processor |

The median of five intervals was tried first. On shared disks of 30 MB/s, write p99 during a node's removal rose from 34 to 78 and 105 ms, and the removal did not end in 50 and 90 s.
The likely cause is that a slowed disk runs an operation in fewer than half of the intervals, so that the slowdown falls back to 1. With the mean it stayed near 4 on each node that wrote.

**Elastic writes shrink while they delay the log.** A steady slowdown of 4 left the median write of that case at 15 ms, because one write of 512 KiB takes such a disk 17 ms. Spacing them further would only slow the repair.
These are from one pair of simultaneous runs, with 2 x 7 processes each, on a busy machine:

| Write p50 and p99, ms | Baseline | A node's removal | A repair |
|---|---|---|---|
| Before this entry | 3.0, 7 | 13.4, 52; it took 23 s | 17.0, 48 |
| After | 3.3, 7 | 7.9, 44; 22 s | 9.1, 42 |

Another run of the new code, at a load average of 200, had medians of 5.5 and 6.8 ms, but p99s of 68 and 925.
Two runs of release 1.2.0, alternating with [later ones](../docs/performance-storage.md#on-a-disk-that-the-log-shares), had medians of 56 and 53 ms during the removal, and of 139 and 87 during the repair.

**The exclusion of late followers stays as it is.** The recorded acknowledgements were replayed under other rules:

| Rule | Replication p99 during the drain, in the two runs | Share of the time with an exclusion |
|---|---|---|
| The mean lateness (kept) | 30, 52 ms | 39%, 46% |
| Its root mean square | 30, 52 | 48%, 54% |
| The same, and a score that falls as slowly as it rises | 28, 52 | 69%, 65% |

The present rule already removes a clearly noisy follower: one shard had a p99 of 15 ms, where waiting for all would have given 60. A stricter one costs availability for under a tenth of the p99.

## Results

Two replays of one drain on 2 x 15 machines ran the final detector. They have no alternating comparison, so no decision's own gain in a drain is known.

| Drain | Write p99 before, during | Late nodes |
|---|---|---|
| 15.6 s | 99, 168 ms | The six with the most stolen time (21 to 36%). No leader changed during the drain |
| 12.9 s | 33, 86 ms | Three of the four noisiest, and three with at most 10% on average, which is unexplained. Eight leaders changed |

## What stands in the way

**On these machines' network, the drain's bytes alone exceed the gate.** A 15 s drain needs about 130 MB/s into each receiver. With no server running, plain TCP delivered that in patterns that alternated every 2 s.
The cells are the p99 of a UDP echo between receivers, in ms, as the median over the receivers. Each has about 4 s of samples.

| Machines | Idle | Whole fragments | Each path paced at 40 MB/s | Evenly spaced writes, about 115 MB/s |
|---|---|---|---|---|
| 2 x 15 | 16 | 57 | 31 | 32 |
| 2 x 5, first run | 5 | 7 | 10 | 13 |
| 2 x 5, second run | 3 | 22 | 13 | 11 |

Even without bursts, one round trip's p99 doubles, and a write needs two round trips. Pacing halved the tail in two runs and raised it in one. One drain with paced builders was lost in its machines' noise, so pacing was left out.

**A noisy node that must lead** still stalls its users' applies for up to a second, as when a shard's three replicas are all noisy. Its gauges suggest that its flush falls behind the shards that it follows.
Letting those wait during a drain was not built.
