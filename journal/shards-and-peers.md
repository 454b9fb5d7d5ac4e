# Shards and Raft peers per node

## Problem

Most of a write's CPU goes to messages, and a message is cheaper when it shares a wake-up with others. Fewer shards and fewer peers per node
give larger batches. More of both spread a failed node's load over more survivors. The defaults, two shards per node and followers on the
leader's two successors in a ring, had been chosen by that argument alone.

## Options

The ring gives a node four Raft peers whatever the shard count. Commit 7c3dcc7 gives each shard of a leader a different pair of followers, so
a node has up to four peers per shard that it leads. With one shard per node the two placements are the same.

```sh
epochstore bench steady --shards 40 --rate 30000 --hot-keys 100000 --duration 10s --json
```

2 x 20 nodes on an otherwise idle 32-vCPU virtual machine, alternating between 7c3dcc7 and its parent, three runs each. No run had a
violation or a failed request. Replication lag p99 was 179 to 195 ms and peak node memory 180 to 187 MB in all of them.

| Placement | Shards per node | Peers | Server CPU per write, µs | Write p99, ms | Read p99, ms | Closed-loop preload, 1,000 writes/s |
|---|---|---|---|---|---|---|
| Ring | 1 | 4 | 586\*, 509, 504 | 44\*, 19, 19 | 20\*, 5.9, 5.4 | 34\*, 51, 50 |
| Ring (kept) | 2 | 4 | 528, 537, 526 | 22, 19, 17 | 6.4, 5.9, 5.2 | 53, 53, 54 |
| Ring | 4 | 4 | 556, 555, 548 | 21, 19, 16 | 7.1, 6.0, 5.2 | 50, 51, 51 |
| Spread | 2 | 8 | 549, 567, 561 | 20, 19, 17 | 6.1, 6.1, 5.5 | 50, 50, 58 |
| Spread | 4 | 14 | 613, 610, 604 | 22, 20, 18 | 8.0, 7.6, 6.4 | 45, 47, 50 |

A second series, on another such machine, added `--event kill-node --duration 8s`, where spreading should pay. No run had a violation, and no
request to a surviving node failed after the kill.

| Placement | Shards per node | CPU per write before the kill, µs | Write p99 after it, ms | Longest write, s |
|---|---|---|---|---|
| Ring | 1 | 599\*, 566, 552 | 242\*, 20, 18 | 1.3\*, 0.7, 0.9 |
| Ring (kept) | 2 | 550\*, 576, 566 | 62\*, 19, 23 | 1.0\*, 0.7, 0.8 |
| Ring | 4 | 598\*, 604, 607 | 33\*, 19, 25 | 1.1\*, 1.0, 1.2 |
| Spread | 2 | 609, 613, 621 | 34, 20, 22 | 1.0, 0.8, 0.8 |

\* The host was contended. In the first series the vCPUs waited 29 s for it during the ring's first three runs together, against under 3 s in
the other rounds; that probably hit the first run. In the second they waited 252 s, against 2 to 26 s, and the run with one shard per node also had a
write p99 of 1.9 s and 4,867 failed requests before the kill. Neither recurred.

## Decision

**The ring stays.** By the medians, spreading costs 6 to 8% more CPU at two shards per node and 10% at four, and latency after a kill is no
better. It also multiplies the sets of three nodes whose loss destroys a shard, from 20 to 40 or 80. The nodes here share their cores, so an
overloaded successor can borrow from the others. Spreading might gain more on separate machines, and in the time to rebuild a lost node's
replicas. Neither was measured.

**Two shards per node stay, although one is cheaper.** Each doubling costs 4 to 7% more CPU, except that one and two are level in the second
series, and latency does not change. The count is fixed when a deployment is created. With two per node, a cluster can double before a node
has no shard to lead. That is worth 4%. `--shards` sets the count for a cluster that will not grow.

## Growing to four times the size

The options were more shards from the start, splitting, and letting nodes outnumber shards. `bench steady --nodes 4 --rate 6000` ran three times for each count on a
saturated machine, whose load moved the CPU figures more than the count did. The drains of 2.5 million changes ran once each on 2 x 5 separate machines.

| Shards per node | Packets per write | Server CPU per write, µs | Drain |
|---|---|---|---|
| 2 (kept) | 6.7, 8.0, 6.4 | 635, 945, 555 | 36.9 s |
| 4 | 7.1, 7.9, 6.8 | 644, 917, 611 | 45.8 s, with 2.5 times the garbage collections |
| 8 | 8.7, 7.8, 7.4 | 942, 866, 562 | not run |

From the packets we first chose four. The drain reversed that: pack buffers are per shard. A listing also seeks in every shard.

Splitting was not built. Both clusters would have to split at the same version while one may be down, and packs, dirty lists and retained records belong to one shard.

Neither is needed for capacity any more, because packs spread over all disks whatever the shard count. At four times the size every node has one or two replicas,
and half of the nodes lead one. The busiest node then has a third of its first share of the index and half of its share of leaders.
