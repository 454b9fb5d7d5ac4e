# The change feed

## Problem

A drain changes objects long after their dates, so a consumer that polls `Last-Modified` misses them. It needs [a feed](../docs/change-feed.md) whose cursor works on either cluster,
although the clusters apply the same changes in different orders, and each may hold changes that the other never sees.

## Design

Each shard appends an entry wherever a record's versions change, in the transaction that stores the record. The entries of one command form one **page**, which is one row.

| Decision | Alternative | Why not |
|---|---|---|
| One page per command | One per applied batch, which has fewer rows | Replicas group commands into batches differently, so their rows would differ |
| An entry has the resulting state | Only the key, and a read at delivery | Every consumer would pay a cold read per event, and a deleted version would have no state |
| `is_latest` and `current` events are computed on delivery | Stored in the entry | A merge would have to read the key's other versions |
| An inventory is a starting point of the same request | A separate listing | The consumer would have to join a listing and a cursor without a gap |
| A push consumer logs its cursor in both clusters, once per second | Carrying it in heartbeats | Heartbeats are not durable, so a restart would need the log anyway |

**A cursor on the other cluster.** A page has two version vectors. *Seen* says through which version of each cluster a consumer at that page has seen everything. For the peer that is its shipped version,
not the highest merged one, because merges arrive out of order. *Highest* is the maximum of all versions offered so far, superseded ones included. It never falls, so the other cluster finds by binary search
the first page whose *Highest* exceeds the cursor's *Seen*, and resumes there. The first design also resumed at the position where that cluster had left the cursor's epoch. The vectors already cover that case.

Where the vectors prove nothing, the feed says `reconcile`: after a write-off, in a new incarnation, and for a cursor from before this cluster's feed began.

**Waiting for both clusters** wakes the shard's shipping round, and polls the evidence that `x-amz-replication-status` uses. Shipping the one record directly was rejected:
the round would send it again, and a later HEAD could say `PENDING` after the write had said `COMPLETED`.

## Measurements

`bench failback --nodes 3 --rate 5000 --backlog 1000000 --body-size 256 --hot-keys 20000` on an otherwise idle machine with 32 cores and a memory file system. The variants alternated.

| | No feed | `--feed-consumers 1` |
|---|---|---|
| Drain, s | 4.2, 2.6, 3.5 | 4.4, 3.7, 3.5 |
| Processor time of the whole run, with its clients, s | 552, 491, 517 | 570, 581, 577 |
| Write p99 before the drain, ms | 2.6, 2.6, 2.9 | 2.7, 2.9, 2.8 |
| Write p99 during the drain, ms | 33, 31, 26 | 26, 22, 24 |
| From a write to its event, p50 / p99, ms | | 13 / 1,786, 12 / 1,565, 12 / 1,565 |
| From a merge to its event, p99, s | | 2.9, 2.4, 2.2 |

The median drain was 8% longer, which is less than the spread of the runs. One consumer does not keep up with a drain of over 100,000 objects per second, and users' events then wait behind the drained ones.

The remaining figures are from a busy shared machine with seven cores for the run.

`BenchmarkApply -record-count 50000`, with and without `-feed`, on a memory file system. The figures are processor microseconds per change on one replica, in three runs.

| Entry | A user's write | Index, MiB | A merge | Index, MiB |
|---|---|---|---|---|
| No feed | 14.4, 15.1, 15.2 | 65 | 10.2, 11.1, 11.5 | 74 |
| With the ETag as text, and the owner | 18.7, 21.7, 23.2 | 93 | 12.0, 13.2, 13.4 | 96 |
| With the digest, and without the usual owner | 19.0, 19.8, 20.7 | 85 | 11.8, 12.1, 13.4 | 86 |

`bench steady --nodes 3 --rate 5000`, and `bench failback --nodes 3 --rate 1500 --backlog 300000 --body-size 256 --hot-keys 20000`, with the larger entries. The variants alternated, and other load varied by more than the feed costs.

| | No feed | `--feed` | With one consumer (steady), or two |
|---|---|---|---|
| Steady: all servers' processor time per write, µs | 749, 772, 646 | 757, 671, overloaded | 813, 729, overloaded |
| Steady: from a write to its event, p99, ms | | | 31, 38, 1,114 |
| Drain, s | 3.6, 8.3, 3.2 | 5.6, 7.6, 3.5 | 5.2, 9.2, 3.3 |
| Drain: from a merge to its event, p99, s | | | 1.9, 4.3, 1.2 |

With 3 nodes per cluster and no link delay, the median write of 1 KB took 6.4 ms, and 11.2 ms with `both-clusters`. One of 200 KB took 12.6 and 41.1 ms.

## The share of a write's processor time

The limit is 10%. These runs are `bench steady --nodes 3` on the servers of 94d6b7ba, with bodies of 4 KiB, a memory file system and six cores of a busy machine.
Each figure is all servers' processor time per write in µs, without / with the option. The intervals are 95% intervals of the mean of the pairs' ratios.

| Method | Option | Pairs | Cost |
|---|---|---|---|
| Alternating, `--rate 5000 --hot-keys 10000 --duration 10s` | `--feed` | 666/713, 656/715, 666/726, 674/703, 693/757 | 7.7 ± 2.7% |
| | `--feed-consumers 1` | 666/670, 656/682, 668/693, 666/732, 646/660, 674/729, 693/730 | 4.9 ± 3.1% |
| Both at once on the same cores, `--rate 4000 --hot-keys 5000 --duration 15s` | `--feed` | 533/543, 545/565, 515/531, 551/564, 446/452 | 2.5 ± 1.1% |
| | `--feed-consumers 1` | 498/514, 532/571, 460/475, 504/531, 490/518, 529/559, 516/553, 462/479 | 5.2 ± 1.4% |

Every mean is within the limit, and three of the four intervals are. A node that gets less processor time forms larger batches, so its time per write *falls*, to as little as 417 µs.
Other load therefore distorts alternating runs by more than the feed costs, which is why the second method runs both deployments at once.

The table omits the alternating pairs with such a run, of under 600 µs: 668/434, 417/433, 637/506 and 646/520 with `--feed`, and 417/445 and 637/477 with a consumer.
It also omits three simultaneous pairs with `--feed` in which both deployments were overloaded and refused requests: 518/490, 452/470 and 432/482.

In the alternating runs with a consumer, the p99 from a write to its event was 23 to 52 ms in the seven pairs above, and 200 and 549 ms in the two disturbed ones.

## POST and copies

Amazon names the request in an `ObjectCreated` event. Neither a write's command nor its record holds it, and the standby needs it too, because it delivers events after a failover.
Telling a POST or a copy from a PUT would therefore take a new field in the stored and shipped record. They stay `ObjectCreated:Put`, and a rule that would miss them is refused.

## What failed

- *Seen* was first taken from the end of the previous page. That was too old.
- The simulation's mirror differed from the primary in 4 of about 190 seeds. The feed was right: a lifecycle rule had expired objects between the mirror's last read and the listing. The check now reads on until both agree, on one cluster.

## A faster consumer

A page took the server about 4 µs for each event, mostly to encode it, and the consumer as long again. The server now encodes a page concurrently, and puts the cursor first. The benchmark's consumer uses that to fetch the next page while it decodes.
With the first command above at 648f2b38, on a contended host, the p99 of a write's event was 569, 553 and 987 ms, and that of a drained one 1.4 to 1.5 s. The earlier build did not run beside it. One consumer still lags behind a drain.
