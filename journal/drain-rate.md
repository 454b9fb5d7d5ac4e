# What limited the drain's rate

## Problem

With the [first scheduler](scheduler.md), a slice of 2 x 5 machines drained in 40 to 78 s, and 2 x 20 nodes on one machine in 34 to 38 s. Runs on
separate machines differ so much from minute to minute that comparing whole runs had taught us little.

## Method

An experimental build switched its settings every 2 s by the wall clock, and the load generator grouped latencies by setting. Every run restarted both clusters from
one saved backlog of 1.4 million objects of 4 KiB. The receivers were five machines of 8 cores under 7,500 writes/s, and the senders had 2 cores. These runs checked no answers.
Latencies are write p50 / p99 in milliseconds, and only those in one row are comparable.

| Run | Settings | Result |
|---|---|---|
| No drain | Two entries in flight; 3 threads; 2 threads | 16.3 / 38; 16.8 / 38; 17.3 / 44 |
| The same run | One entry and syncs 5 ms apart; all shards' entries 2 ms apart | 19.2 / 38; 15.1 / 33 |
| First drain | 4,000 objects/s; 33,000; the same without fragment syncs; with every piece sent twice | 17.5 / 55; 19.2 / 46; 21.5 / 52; 21.4 / 62 |
| Second drain | Before; 5,000 objects/s; 45,000; 51,000 with slices of twice the size | 9.8 / 22; 12.5 / 32; 15.7 / 39; 16.6 / 49 |

Most of a drain's cost to users is a step, and nine times the rate added only 7 ms. So the fixed 192 KiB per round trip slowed the drain most on the noisiest
machines, and protected nobody there. Goroutine dumps showed two more limits: one background entry per commit, and a sender that read packed bodies one batch at a time.

## Changes

| Change | Its own effect |
|---|---|
| The shared window grows until the median round trip rises by its jitter plus a slice | In a model of five nodes with log-normal round trips, utilization went from 0.36 to 0.53-0.65 (100 MB/s, 10 ms), and from 0.30 to 0.70-0.80 (240 MB/s, 5 ms). The p99 of the queue went from 1 to 6 ms, and from 0.4 to 3.5 |
| A node's shards start their entries together, twice per replication time | A fixed 2 ms gave the row above, and 4 to 12% fewer packets. On one machine, where replication takes under 3 ms, it changed nothing |
| A command is charged for applying it, in place of a pause fitted to the [run queue](processor-contention.md) | Not timed alone. With the [cheaper lookups](index-lookups.md), 2 x 20 nodes drained in 19.6 and 24.7 s |
| Eight batches load their bodies at a time; the sender's window starts small; a primary's catch-up is paced | Not timed alone |
| Garbage is limited through the collector's goal, not the memory limit | Both drains above ended with 4 s of p99 between 87 and 317 ms. On one machine a similar spike coincided with 110 MB being unmapped when the limit fell |

## What failed

- **A tolerance of a quarter of the median.** The lowest value of a noisy median lies a quarter below its mean, so the window stayed at its minimum.
- **A median as every resource's base.** It passed the model, and then met a machine that lost 39% of its processor time. Each sender took the other senders' queue for that
  peer's own delay, and added half. Write p99 climbed from 34 to 178 ms, and the drain took 48.6 s (c26aeed). A model with one slow receiver reproduced a queue of 211 ms.
  With the base of a typical peer it is 23 ms. Disks and the link kept their minimum-based rule.
- That machine was marked slow only after 40 s. The probable reasons are that its drain traffic made it look busy, and that 20 ms of excess was too much to require. Both rules changed.
- **A quarter of the processors for elastic work.** On one machine the drain took 16.8 and 21.9 s, with a write p99 of 655 and 1,802 ms. An eighth gave 453 and 672.

## The last slice

With those fixes (b80bac3) a slice drained in 39.9 s, and write p99 went from 34 to 60 ms. Again one receiver was starved, by 43%. Its median sync and apply took four times those of the others, but its round trips
only 2 to 3 times, so it was never marked. The others abandoned 97 fragments as late and completed them afterwards. We have no run on five healthy machines. Reading the host's stolen time
would find such a node directly; that was not built.

Three faults of the windows were found afterwards, in models, and have not been timed on separate machines. Receipts that arrived in bursts kept a window from growing (2 MB/s, then 49).
A route that became much longer left the link at 2 of 20 MB/s. So did one that became 1.8 times as long, until the base round trip was given a lifetime.

## One machine

The write p99 there is set in the first two seconds, when 20 restarting nodes take 15 of the cores that serve the users. The queue then needs several seconds to clear. Giving those nodes
the lowest kernel priority left 285 ms. Even after the drain, p99 is 25 ms against 15 before, because replication adds 4 cores to the 19 that serve users. So the gate is out of reach on shared cores.

With two threads a node, the runtime's monitor thread polls after every fsync, which takes 6 to 9% of a node's processor time. With eight it takes under 1%. That is most of what timer slack saved.
