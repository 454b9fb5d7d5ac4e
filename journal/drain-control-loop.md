# One control loop for a drain

## Problem

In the default `bench failback` (2 x 20 nodes on 32 cores), write p99 rose from 14 ms to 700 or more during the drain. The target is 100 ms with a drain of 20 s.
[Earlier attempts](one-machine-limits.md) had found that pacing within a process does not reach the first second, and that only the kernel's priority protects the users.

## Where the time goes

A script sampled each cluster's processor time, and `perf` all stacks. A temporary build logged each leader's write stages ten times a second. Each column is one run on a quiet host.
Cells give the cores of the old primary and the new one, the idle cores, and the worst second's write p99 in ms. The generator takes 2 to 3.5 cores.

| Seconds from the restart | 6ab1b468 | With this entry's changes |
|---|---|---|
| Before | 0, 14, 14; 19 | 0, 13, 14; 12 |
| 0 to 2 | 16, 12, 2; 881 | 10, 13, 4; 71 |
| 2 to 6 | 13, 15, 2; 930 | 9, 14, 4; 153 |
| 6 to 13 | 7, 18, 5; 827 | 6, 16, 6; 103 |
| 13 to the end | 5, 17, 7; 224 | 5, 15, 7; 101 |
| Drain; write p99 | 18.0 s; 836 | 23.3 s; 86 |
| Half, 90% and all objects shipped | 16, 17 and 18 s | 13, 20 and 23 s |

**Before, the drain ran in phases.** The sender's windows hold a whole backlog. So it read and packed everything in seconds 2 to 6, sent fragments until second 13, and had its records merged last.
No phase saw the users: the sender has none, and the receiver's governor followed only the apply stage, which was a tenth of a write's latency.

**Users wait for processors, on two levels.** An execution trace of a receiver showed its two Go processors 94% busy: 30% in requests, 13% in applying, and 20% held by blocking system calls.
Half of that time a thread waited in the kernel. The runtime polls the network only when it has nothing to run, so a Raft message waited 10 ms on average, three times for each write.

**The limit.** Write p99 passes 100 ms when fewer than about 6 cores are idle, so 26 are usable. With no backlog, users and their replication take 20 of them, or 17 when their entries are batched as under load.
The restart takes about 25 core-seconds, and each of 2.23 million objects about 50 µs on both clusters together. That is 137 core-seconds on 9 cores, or 15 s.

## Decision

| Change | Mechanism |
|---|---|
| A restart is confined | For 5 s, a node with a long log runs only on the last third of the machine's cores, and on at least 8. All nodes select the same cores, so the limit holds for their sum, and covers handshakes, the collector and the log's scan. Unlike a priority, an affinity needs no privilege to be undone |
| The receiver follows the whole write latency | A fourth governor, which acts only during a drain. [Separate machines](drain-at-scale.md) also show that merges delay the replication stage and not the apply stage |
| The sender follows the receivers | Their probes carry the slowdown. The sender spaces its reads of the dirty list by the median, and all later work follows from those reads. Its maintenance yields too |
| Steady work is batched | At a high slowdown, users' entries are up to 10 ms apart and the primary's rounds up to 400 ms |

Corrections that are behind their schedule bypass the pace, at the bounded rate that they had, and their time is taken from the other offers.

## Each change by itself

A build of 20e60bc2 with switches, without the final check, on a machine that ran nothing else. The variants alternated. It predates the [compression of level 0](index-in-a-drain.md) and the [full packs](drain-at-scale.md).
The host delayed the first round's processors by up to 74 s a run, and the others' by at most 4.

| Variant | Drain, s | Write p99, ms | Deletes durable, s | Old primary up, s |
|---|---|---|---|---|
| All changes | 38.0, 23.0, 26.7 | 1,065, 238, 188 | 13.2, 7.2, 8.5 | 3.6, 3.1, 4.2 |
| Without the confinement | 31.3, 24.2, 28.1 | 758, 729, 326 | 8.7, 7.7, 6.9 | 2.1, 1.7, 1.6 |
| Without the sender's pacing | 32.6, 21.5, 21.1 | 393, 406, 498 | 10.4, 9.2, 8.9 | 4.0, 3.2, 2.9 |
| Without the batching of entries and rounds | 26.9, 31.3, 28.6 | 241, 113, 152 | 8.6, 7.1, 9.2 | 2.7, 3.6, 4.7 |
| Only the confinement | 16.5, 18.6, 15.5 | 655, 1,663, 586 | 8.8, 8.1, 8.5 | 4.0, 2.6, 3.2 |
| All, with a gain of 2.5 in place of 1.5 | 34.9, 35.2, 28.0 | 299, 1,753, 283 | 9.6, 8.2, 8.5 | 3.1, 4.1, 2.1 |

In the two quiet rounds, the confinement and the sender's pacing each lower the p99 by a factor of 1.7 to 3. The receiver's governor alone lowers it from 586 and 1,663 to 498 and 406.
The batching shortens the drain by 8 and 2 s, and shows no gain in latency. The higher gain only lengthens the drain.

## What failed

Single runs on a machine whose speed varied by a fifth, unless stated.

| Attempt | Result |
|---|---|
| The sender's replays and lookups in slices, on a third of its processors | The first two seconds fell to 223 and 121 ms. Packs and flushes then took 10 to 12 cores, and p99 was 500 ms. Pacing the offers reaches those |
| Pacing by eight times the lateness of the Raft loop's tick | 22.4 s and 313 ms. The runtime checks its timers at every switch, so they miss the wait for the network poller |
| Four processors for each node in place of two | 3,736 ms. The baseline took 19 cores, and the generator starved |
| Shorter kernel time slices for the primary, longer ones for the standby, or both | No difference beside 20 busy processes, switched every 4 s within one run |
| Releasing the processor before each fsync, through the runtime's `entersyscallblock` | Switched every 0.4 s within one drain: 17.8 ms of mean latency against 17.7, for 0.7 more cores |
| No interval between the log's syncs | In the same run, 18.1 ms against 16.5 |
| Entries 10 ms apart (kept) | In the same run, 17.9 ms against 17.7, for 1.1 fewer cores |
| Ending the confinement when the node has users | A pull's commit counts as a user on the standby, so it ended after a second, and p99 was 614 ms |
| The same rate for each sending node | One node led four shards after the restart, and they ended 8 s after the others. The rate now follows the number of shards |
| A slowdown that falls as fast as the latency | It oscillated between 4 and 7 with a period of 2 s, and a second's p99 between 110 and 240 ms |
| A smaller first burst of the primary's catch-up | Its backlog then grew for a second, which `TestCatchUpYieldsToADrainButShrinks` forbids |

A wrong guess: that the primary's catch-up would yield throughout. It gave up after 2 s without an offer, and a confined restart takes 2 to 3. It now waits for 4.

## What it costs, and what stands in the way

[The manual](../docs/performance.md#failback-with-2-x-20-nodes) has the alternating runs against 5a4f9e05. The default protects the users first: without the loop, the same code drains in 15.5 to 18.6 s.
`settings --min-drain-rate` buys that speed back. On shared cores the old primary also serves one to two seconds later, pulls wait for it meanwhile, and deletes are durable 1 to 2 s later.

**The final code drains in 19.4 to 19.7 s, and its write p99 is under 100 ms in only one run of three:** 161, 80 and 126 ms. Reads that pull during the restart keep the read p99 at 250 to 275 ms.
The measurements below are from the build with switches. These stand in the way, largest first:

1. **The disk's token bucket.** It is empty after 9 to 10 GB. In the quiet runs with all changes, most seconds had a p99 of 40 to 110 ms until second 17. Then a mean sync took 30 to 90 ms instead of 6, the p99 rose to 200 to 400 ms, and the governor nearly stopped the drain.
   Users and their replication alone write 220 to 370 MB/s, because each of 4,000 syncs a second writes whole pages and an inode. So a slower drain writes more in all: 10 GB in 16 s, and 12 GB in 23. Latency gives no warning before the bucket is empty.
2. **The steady load leaves 6 to 9 cores,** and a host that is a fifth slower leaves half of that. No function of a request takes a twentieth of the machine.
3. **The first four seconds move almost no object.** They go to the restart and to the primary's catch-up, whose first burst is half of its backlog.
4. **The load generator stalls** for 0.1 to 0.25 s about once in a run, while the nodes' own latency is normal. Its TCP echo shows the same delay, and its garbage collector is the likely cause. One such stall can hold 1% of a drain's requests.
