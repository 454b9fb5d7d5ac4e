# Slow nodes

## Problem

On separate machines, round trips inside a cluster have a median of 2 to 4 ms and a p99 of 6 to 16 ms. A node that lost 20% of its processor time
to its host had three times that median. It raised the whole cluster's p99 from 12 to 33 ms, and its shards ended the drain last. Raft replaces
only a leader that is silent.

## Design

Nodes measure and the control leader judges. Each lease renewal carries the node's mean heartbeat round trips and log sync time over the last second.
The verdict is part of the configuration, so every node derives the same leaders from it.

| Choice | Reason |
|---|---|
| One judge | A node exchanges heartbeats with about four peers, too few for a median. Only one judge can bound the number of slow nodes |
| The lower median over a node's peers | A round trip is slow at both of its ends. Only the slow node is slow toward all peers |
| Means, with equal weight for each tick | A median misses a node that is stopped for a fifth of the time |
| 1.75 times the median, and 1.5 times all but the slowest few | Overload spreads latencies without a gap |
| At least 3 ms more for round trips, and 20 ms for syncs | Smaller differences do not pay for a transfer. A leader commits without its own disk |
| 2.5 s | One stall stays in the window for 1 s |
| Recovery after 15 s, doubling up to 16 minutes | A node without work looks healthy |
| The successor asks for leadership in its heartbeat response | A node stores a configuration before it acts on it, which takes long on a slow disk |
| Control leadership stays | Leases last 2.5 s, and a move would discard the histories |

Only this design was built. The ratio comes from a model with log-normal round trips (median 3 ms, p99 14 ms) and one node at three times
that. The table gives the p90 and p99 of the detection time in 200 trials. At no ratio was a healthy node marked, in these trials or in
3 hours per size with healthy medians spread from 2 to 4 ms.

| Ratio | 3 nodes | 4 nodes | 10 or 40 nodes |
|---|---|---|---|
| 2 (the first guess) | 5.3, 9.3 s | 5.3, 10.3 s | 2.3, 3.3 s |
| 1.75 (kept) | 2.3, 5.3 s | 4.3, 7.3 s | 2.3, 2.3 s |
| 1.5 (leaves no hysteresis) | 2.3, 5.3 s | 2.3, 4.3 s | 2.3, 2.3 s |

A paused leader cost up to 1.2 s, because election timeouts are random between 0.6 and 1.1 s. Ties were already broken by node ID, so the first
campaign now starts at 0.6 s. A router's retry delay starts at 2 ms instead of 25, because a transfer takes 2 to 7 ms in virtual time.

## Measurements

`bench steady --nodes 6 --rate 300 --body-size 512 --duration 10s`, on one busy 32-core machine, one run each. No request to another node
failed, and only the victim was marked.

| Event | Write p99 before | From 5 s after | Longest request |
|---|---|---|---|
| `slow-cpu` | 24 ms | 24 ms | 73 ms |
| `slow-network` | 16 ms | 20 ms | 90 ms |
| `slow-disk` | 23 ms | 25 ms | 58 ms |
| `pause-node` | 21 ms | 23 ms | 688 ms |

At a load average of 400, with a median write of 300 ms, four runs marked no healthy node. They did not mark the victims of `slow-cpu` and
`slow-network` either, which were no outliers there.

## Marking only a node whose demotion pays

The ratio of 1.75 was wrong on separate machines. It marked hosts that lost 10 to 20% of their processor time, and the three replicas of a hot shard
([separate-machines.md](separate-machines.md#slow-nodes-that-were-only-busy)). With two shards a node, each mark makes two other nodes lead three, and those end the drain last.
The model had treated a node at three times the median as one to find, and had no load in it.

| Change | Reason |
|---|---|
| The excess must be four times the median, bounded to 5-20 ms, and at least 1.5 times the median | Stolen time triples a round trip. A ratio of 5 alone would miss 30 ms of delay at the 8 ms median of peak load |
| A node with 1.2 times the median traffic is busy, unless it has served that much at a normal latency | Followers keep a hot shard's bytes, and its reads move to the next leader. Without the exception, a real fault on a hot node would be ignored |
| A round trip starts when its tick was due | A starved leader sends heartbeats only while it runs, so its own samples looked normal, and the lower median chose them |
| The lateness of ticks is a signal of its own | A process that is stopped for two thirds of the time had round trips of 12 ms against a median of 2 to 3. That is too close to a host with stolen time, and it was marked about 3 s later than the other faults |
| Leaderships move along a shortest path to a node that leads two fewer | Two slow neighbors in the ring left two nodes with four shards each |

Dividing a node's latency by its share of the traffic was rejected without being built: queueing is not linear, so a saturated node would still be marked.
The new rule was fitted to the model and to the figures above, not run on separate machines.

`bench steady --nodes 5 --rate 1000 --body-size 512 --hot-keys 2000 --concurrency 64 --duration 10s` on a busy machine marked only the victim:

| Event | Write p99 before | From 5 s after | Longest request |
|---|---|---|---|
| `slow-cpu`, two runs | 33, 39 ms | 25, 20 ms | 49, 216 ms |
| `slow-network` | 19 ms | 19 ms | 124 ms |
| `slow-disk` | 16 ms | 23 ms | 47 ms |
