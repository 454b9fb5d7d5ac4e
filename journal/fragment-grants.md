# Receivers grant fragments, and builders take packs when they have room

## The problem

A builder chose ten nodes at random, sent each its fragment, and the fragments then waited for the disks' elastic share. At [full size](where-the-time-goes.md) a pack
therefore waited for its most throttled node, 71% of the packs left out a fragment, and the primary read 24.9 GB during the drain to repair them.
The throttle also came too late: the bytes had already delayed users on the network.

The questions for separate machines: with spare receivers, do grants keep packs complete, and what limits the drain then? Does late assignment shorten the tail of noisy senders?

## Method

2 x 15 machines, each its own failure domain, with 7.5 million changes, 22,500 writes a second and 40 ms. Each run restarts from a copy of the same data directories, which takes 45 s in place of 5 minutes.
**These runs skip the history check**, and the primary's own backlog is a little shorter than in the benchmark. Stolen time changed from run to run: on the second set of machines, write p99 before the drain ranged from 33 to 573 ms.

A receiver takes in 1.34 GB, and plain TCP carried 415 MB/s on the first set. With the restart's 1.3 s, the limit is 4.5 s.

## Grants

A node grants a fragment before it is sent, and the write does not yield again. A builder asks as many nodes as it has fragments, and up to three more every 40 ms. The first that answer get the fragments.
An unused grant is refunded. A fragment that takes 2.5 times as long as the median one also goes to a further node.
[Probing the nodes' delays](noisy-receivers.md) (commit de04dc97) was the alternative. It leaves the wait at the disk, and was not run on machines.

The builds with grants also have that entry's changes to the link meter, which keep bodies off the plain route. The runs are in their order.

| Build | Drain | Half of the shards | Incomplete of 1,600 packs | Read for repairs | Write p99 before and during |
|---|---|---|---|---|---|
| **Grants** | 14.2 s | 11.3 s | 8 | 0 | 50, 226 ms |
| Before | 25.1 s | 21.1 s | 793 | 6.7 GB | 68, 170 ms |
| Grants, a window of 160 MiB and 10 jobs | 16.5 s | 12.5 s | 54 | 0 | 67, 127 ms |
| Grants that ignore the slowdown | 13.9 s | 11.5 s | 13 | 9 MB | 65, 159 ms |
| Grants, paths that start at 512 KiB without a probe | 13.7 s | 11.8 s | 3 | 0 | 100, 204 ms |
| Before | 18.7 s | 14.3 s | 563 | 4.8 GB | 45, 137 ms |
| The 512 KiB, with 128 MiB, 8 jobs and twice the grants | 18.2 s | 9.7 s | 30 | 0 | 48, 120 ms |

The incomplete packs include those that the standby wrote for itself. A receiver with 53% of its time stolen took 136 MB, and quiet ones 1,690.
On 2 x 40 machines, the benchmark with its check then took 23.5 s in place of 39.6, with 31 incomplete packs and no violation. Write p99 rose from 132 to 459 ms.

**A wrong guess:** that a larger window or a faster start would shorten the drain. They sped up the median shard at best. The larger window put more packs on the noisiest senders, whose shards stood still for 5 to 9 s.

## Assignment

A leader assigned each pack at once, so a burst queued at builders whose speed was not yet known. Now a pack waits at the leader until a replica has room, which falls with the square of its time for a pack.
A late pack is built a second time, and the first result counts. A shard's window is 128 MiB, so that three replicas can build.

| Build, in order | Drain | From half of the shards to the last | Receivers' stolen time | Write p99 before and during |
|---|---|---|---|---|
| **Late assignment** | 15.6 s | 2.1 s | 23% | 99, 168 ms |
| Immediate, 64 MiB | 16.9 s | 4.1 s | 24% | 205, 194 ms |
| Late, each path paced at 40 MB/s | 17.6 s | 2.7 s | 22% | 313, 971 ms |
| Late, grants divided by the processors' slowdown too | 19.0 s | 3.0 s | 29% | 573, 430 ms |
| Immediate, 64 MiB | 17.6 s | 5.8 s | 16% | 68, 122 ms |
| Late, three times the grants | 17.7 s | 4.6 s | 17% | 70, 221 ms |
| **Late assignment** | 12.9 s | 2.6 s | 9% | 33, 86 ms |

Two runs each, on changing noise, suggest a shorter tail and prove no more. The second attempts added no completed packs (1,610 against 1,620 and 1,640). None of the three variants showed a gain, so none was kept.

## What stands in the way

1. **No fragment moves in the first 3 s.** The restart takes 1.3 s, and the corrections without a body come first. Building packs during that pass could gain up to 2 s.
2. **Records cannot avoid a noisy leader.** At full size, leaders with half of their time stolen had a slowdown of 10 to 12 and merged about 10,000 objects a second for each shard. Their shards ended 6 to 9 s after the median one.
3. **In between, a receiver takes 120 to 210 MB/s**, at a slowdown of 4 to 5, with fewer than half of its cores busy. Three times the grants raised that little, and the p99 more.
4. **Fragments arrive in bursts.** With plain TCP at 130 MB/s, the p99 of a UDP echo on three receivers was 53 to 86 ms for whole fragments, 29 to 35 ms at 40 MB/s a path, and 16 ms without traffic. The one drain with that pacing was too noisy to show a gain.

Not built: grants in the order of the shards' remaining time, because the last shards waited for their own leaders and not for grants. A cluster without spare nodes, such as one of five, still leaves out a slow node's fragment and repairs it.
