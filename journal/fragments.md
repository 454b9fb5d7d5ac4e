# Placing, repairing and collecting fragments

Bodies used to stay in the log, in three copies on one disk per node. Packs needed a place on many disks, a lower cost,
and a repair that does not funnel through one machine. Only the chosen design was built, so the alternatives below were
rejected by argument, not by measurement.

## Decisions

**The writer picks nodes, and each node picks its disk.** Choosing disks at the writer needs the health and free space of
every disk to be current everywhere. With one fragment per node, the disk is irrelevant to the code's guarantees, and a
write needs nothing from the control group. Its list of disks serves operators, retirement, and telling a new mount point
from one that has lost its disk.

**One stripe per pack.** A data fragment is a contiguous k-th of the pack, so a 150 KB body in a 4 MiB pack is one read of
under 160 KB. Striping small packs over seven disks would undo that, so k is at most one per 128 KiB. The price is three
copies below 256 KiB, until such packs are merged.

**Checksums are interleaved,** 4 bytes in each 4,096. A table at the end of the file would cost a second seek. The last block
is always short, because a file truncated at a block boundary would otherwise pass a scrub.

**Pieces are acknowledged on receipt.** The first plan acknowledged them after the write, for back pressure. One blocked disk
would then hold all credits of the path to its node, and stop the node's other disks. The writer already waits for the sync.

**Each encoding has a random number in its file names.** When a domain fails in the middle of a 7 + 3 write, the eight
remaining fragments do not survive another domain, and the write starts again as 5 + 3 under the same reservation. Without
the number, a late fragment of the first attempt could replace one of the second, with valid checksums.

**An upload does not return at its quorum at once.** Every pack would then be incomplete and cost a repair, which reads k
fragments. It waits three times as long as the median fragment took, plus 50 ms. A node that is late three times in a row is
left out for 1 s, doubling to 10 s, so those packs are complete under a narrower code.

**A damaged fragment stays in its layout.** Marking it missing would make it an orphan and delete its good blocks. A pack with
one bad block in every fragment still decodes.

**Full strength is computed from the disks' own reports.** A leader's count of degraded packs is seconds old, and knows nothing
of a disk that was rolled back. A fault test that trusted it would destroy a second copy too early. So each shard reports the
disks that it uses, and a disk counts only after its inventory.

## What went wrong

- Slowness of reads was first recorded per node. The node's healthy disks then reset the count of its slow one.
- Hedging fed an overload. The 16 concurrent ranges of a large read turned one stall into three late reads in a row, and a healthy
  disk was then decoded around for 10 s. Concurrent reads now count once, the period starts at 1 s, and large ranges have their
  own delay; the three changes were measured only together. For 64 MiB GETs by 8 clients on five nodes of a busy machine, the disks read
  about 1.3 bytes per byte served before, and about 1.0 after. Alternating runs gave 1,538, 2,126 and 1,588 MB/s before, and 2,306, 2,470
  and 1,040 after.
- Reads of a blocked disk were unbounded. Each holds a thread, and Go ends a process at 10,000.
- The simulation's disks reported no size, so every node counted as full and no replica moved. No test noticed until one
  removed a node.

## Measured

Single runs on one machine with 32 cores and a load average above 100 from other work, so the times say little about
hardware. 2 x 10 nodes in five domains with two disks each, 100 objects of 6 MB, and a repair delay of 5 s. Every body was
compared afterwards.

| Event | Until full strength | Bytes on disk per byte afterwards |
|---|---|---|
| Upload | | 1.434 (7 + 3 is 1.429) |
| A disk is destroyed | 3.5 s | 1.434 |
| A node is destroyed | 11.2 s | 1.51 |
| A domain is destroyed | 10.2 s | 1.66 |

## Making repair faster

On 40 machines a node was rebuilt at 150 MB/s, 0.6 times what one can receive. Reading the code gave five causes. The first four were not measured apart.

| Cause | Change |
|---|---|
| A budget of 96 MiB admitted one whole pack a node, which was read, written and committed in turn | Four at once |
| Every scan, about once a second, waited for all running repairs | They continue across scans |
| The leader received all seven sources. Leaders are uneven after a loss, and those in the lost node's domain also receive every new fragment | A random holder in another domain decodes |
| Re-encoding read six cells, and then seven more to decode the lost one | It reads each column once |
| The network's window was fixed | It follows the round trip |

Decoding on the node that receives the new fragment looked best, because it saves the last transfer. In five domains, 7 + 3 leaves only the lost node's seven
neighbours as targets, so the rate would be that of one interface.

A model of 40 pack stores without Raft gave these multiples of one interface of 240 MB/s. It has even leaders and small packs, so it omits the first two causes,
and it rates the old build four times as high as the machines did.

| Decoder | Column | Window | With users | Request p99 | No users |
|---|---|---|---|---|---|
| Leader | 64 KiB | 192 KiB | 2.4 | 4.4 ms | 4.1 |
| Holder | 256 KiB | 192 KiB | 1.9 | 5.9 ms | 4.6 |
| Holder | 256 KiB | 384 KiB | 3.1 | 7.6 ms | |
| Holder | 256 KiB | 768 KiB | 3.9 | 14.7 ms | |
| Holder | 256 KiB | Adaptive | 3.0 | 9.0 ms | 4.7 |
| Holder | 128 KiB (kept) | Adaptive | 3.7 | 10.9 ms | 4.95 |
| Holder | 64 KiB | Adaptive | 3.7 | 9.4 ms | 4.75 |

Columns of 256 KiB were a wrong guess: they save requests, but made a paced repair slower than before.

Decoding now runs in scheduler slices. On cores with a load average above 100, a disk's repair then took 16.0 s instead of 10.9, and write p99 rose 1.7 times instead of 2.3 (one run each).

## Repair under the governor

`TestRepairRate` replaced that model by whole nodes in the simulation. The limit is surviving nodes x 240 MB/s / 7. These are single runs of 20 nodes with users
and 300 packs of 8 MiB, timed from the end of the repair delay. Each row includes those above it.

| Cause | Change | Share of the limit |
|---|---|---|
| | None | 0.19 |
| A scan was due just after its task's next run, so it ran every 2 s | It is polled every 100 ms, and is due when a repair delay ends | 0.27 |
| Each 64 KiB piece of a new fragment waited behind up to 24 MiB of paced reads | Writes, and other sequential work of the class, precede the reads | 0.31 |
| Random decoders had uneven queues, and each has its own rate | The less busy of two holders decodes | 0.32, which is within the noise |

With `-repair-nodes 40 -repair-packs 500 -repair-pack-size 4194304 -repair-slowdown 1`, timed from the first read, the share without users rose from 0.41 to 0.60.
With users it is 0.37, while the p99 of writes goes from 10.9 to 13.8 ms and that of reads from 2.5 to 6.2. On 20 nodes, that of reads rose by 5.3 ms.

Two options were rejected by argument. With one job for a whole pack, each step of a replica's copy would wait for every running repair. Decoders that refuse
work while busy would be polled about 30,000 times a second on 40 nodes.

A node that exchanges no fragments with a peer notices its failure only by a poll, up to 2 s late. That was left: it matters beside a repair delay of 5 s, but not beside the default.

Ten nodes cannot reach half of the limit. Nine do not hold 7 + 3, so a lost byte moves about 15 bytes instead of 7.

`scripts/measure-repair` then gave these single runs on a quiet machine of 32 cores, with 2 x 10 nodes and 1.9 GB of fragments in memory. Every body was read afterwards.
Latencies are the median (and the maximum) of each second's p99 in milliseconds, before and during. The maxima of writes fall in the second of the loss.
The times for a node and a domain include the delay of 5 s.

| Load | Destroyed | Lost | Until full strength | Write p99 | Read p99 |
|---|---|---|---|---|---|
| Steady | Disk | 104 MB | 4.0 s | 6.5, 7.2 (13) | 3.1, 3.7 (5) |
| Steady | Node | 194 MB | 9.6 s | 5.9, 7.0 (194) | 3.8, 4.8 (8) |
| Steady | Domain | 388 MB | 10.9 s | 5.8, 6.6 (485) | 2.9, 4.4 (139) |
| Drain | Disk | 87 MB | 3.1 s | 5.4, 5.2 (7) | 3.8, 4.0 (14) |
| Drain | Node | 197 MB | 9.4 s | 5.5, 6.8 (135) | 3.5, 3.7 (6) |
| Drain | Domain | 371 MB | 9.2 s | 5.3, 6.2 (489) | 4.4, 3.8 (475) |

At a load average near 100 from other work, a node took 18 s, and 30 s during a drain, in which the write p99 went from 15 to 94.

## Repair on 15 machines

The primary had 15 machines of 5 cores in five domains, and the standby five of 3 cores, 40 ms away. They held about 15 GB of real sizes, with `pack_age_seconds = 10`. Their speed varies.
A victim was killed and wiped, and returned empty after the repair. Rates run from the end of a repair delay of 5 s until no shard reported a degraded pack. The limit is 14 x 240 MB/s / 7 = 480 MB/s.
Latencies are the median second's p99 in milliseconds. Each row is one run; the first three share a deployment, as do the last two, which have the governor of c8bb0ec.

| Destroyed | Writes a second | Rebuilt | Time | Share of the limit | Writes before, during, after | Reads |
|---|---|---|---|---|---|---|
| Node | 1,000 of real sizes | 1.48 GB | 11.5 s | 0.27 | 47, 29, 20 | 41, 24, 19 |
| Node | None | 1.74 GB | 7.5 s | 0.48 | | |
| Node | 6,000 of 4 KiB | 1.84 GB | 20.5 s | 0.19 | 26, 20, 12 | 12, 14, 8 |
| Node | 1,000 of real sizes | 1.67 GB | 12 s | 0.29 | 24, 31, 24 | 26, 33, 23 |
| Domain | 1,000 of real sizes | 16.6 GB of packs, re-encoded | 54 s | | 24, 41 | 23, 40 |

After each load, the benchmark read every one of its keys on both clusters, and found no violation. The photos were not all read again after the second and third rows. Requests failed only in the second of a kill.

- **Without users, the goal of half is narrowly missed.** The middle seconds ran at 0.68. Shards started up to 2 s late, because idle nodes notice a failure by polling.
- **With users, the rate is above a quarter, but the p99 is about 1 ms outside the gates** in the fourth row, the only one with a settled baseline. The first was still packing its preload. Nodes used 1.5 of their 5 cores, and
  nearly every decoder waited for the governor, so a faster decoder would gain nothing.
- The domain's repair was outside the gates, also while the governor held it at a third of its later rate. Reads of three nodes' fragments are then decoded. About 800 columns waited so long for that rate that they were requested twice, which was left.

Each return of an empty node raised the write p99 of one or two seconds to 300 to 470 ms, and left reads alone. We suspected the snapshots. The cause was a leader whose own replica moved: it added the learner and began
to transfer its leadership in the same tick. Raft does not campaign with an unapplied membership change, so the shard dropped writes until the transfer timed out. The transfer now waits for that change. The last two rows had no such second, and their worst was 109 ms.

`scripts/measure-repair` was repeated at 05dbf33, with the steady load and the drain side by side on one quiet machine. `verify --bodies` read every body afterwards, and no surviving node failed a request.

| Load | Destroyed | Lost | Until full strength | Write p99 | Read p99 |
|---|---|---|---|---|---|
| Steady | Disk | 91 MB | 4.9 s | 6.0, 6.5 (15) | 3.6, 3.5 (12) |
| Steady | Node | 204 MB | 10.3 s | 5.3, 6.4 (270) | 3.3, 4.0 (7) |
| Steady | Domain | 397 MB | 11.0 s | 6.3, 7.5 (399) | 3.6, 3.9 (112) |
| Drain | Disk | 104 MB | 3.8 s | 5.3, 5.9 (13) | 3.7, 4.2 (6) |
| Drain | Node | 184 MB | 10.4 s | 5.2, 6.8 (166) | 3.4, 4.1 (5) |
| Drain | Domain | 353 MB | 11.3 s | 5.0, 6.6 (373) | 3.3, 3.8 (424) |

## A damaged fragment of a lost pack

Such a fragment could be neither rebuilt nor copied, so its node could never leave. Giving it up would discard intact blocks that may be the only copy of an unshipped body.
It is now copied block by block, and each unreadable block gets a wrong checksum.
