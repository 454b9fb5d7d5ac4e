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

The model of 40 nodes (docs/performance-storage.md) gave these multiples of one interface of 240 MB/s. It has even leaders and small packs, so it omits the first two causes,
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

## A damaged fragment of a lost pack

Such a fragment could be neither rebuilt nor copied, so its node could never leave. Giving it up would discard intact blocks that may be the only copy of an unshipped body.
It is now copied block by block, and each unreadable block gets a wrong checksum.

## Seven losses under load

These are single runs of `scripts/measure-repair` on tmpfs. 2 x 10 nodes in five failure domains, with two pack disks each, share 14 cores with the load generator. The primary has 1.9 GB of fragments and takes
200 writes a second of [real sizes](../docs/benchmarks.md#traffic). Packs have 16 MiB, and the pack age and the repair delay are 5 s. In a drain run, the loss hits the
new primary 15 s after the old one restarts. Unless stated, the build is shortly before ff5384f.

Latencies are the p99 of each second in milliseconds, as the median and (the maximum). Each pair is the 10 s before the loss, and the time until full strength.

| Load | Destroyed | Fragments lost | Until full strength | Write p99 | Read p99 |
|---|---|---|---|---|---|
| Steady | Disk | 99 MB | 1.8 s | 10 (21), 16 (28) | 8 (18), 16 (17) |
| Steady | Node | 193 MB | 10.6 s | 13 (34), 26 (537) | 8 (12), 30 (111) |
| Steady | Node, at 12b64c9 | 197 MB | 12.1 s | 11 (14), 43 (324) | 7 (12), 34 (105) |
| Steady | Domain | 398 MB | 10.1 s | 11 (72), 20 (406) | 9 (76), 20 (537) |
| Drain | Disk | 94 MB | 2.9 s | 9 (16), 13 (29) | 7 (14), 8 (23) |
| Drain | Node | 186 MB | 9.8 s | 9 (13), 11 (251) | 7 (10), 7 (50) |
| Drain | Domain | 378 MB | 10.3 s | 9 (10), 16 (518) | 7 (11), 15 (510) |

After each run, the clients' checker found no violation and `verify --bodies` read every body of both clusters. No surviving node answered with an error or
a refusal. The clients have no load balancer, so their requests to destroyed nodes failed.

The time for a node or a domain includes the repair delay, and its latencies include the elections. Nine nodes cannot hold 7 + 3, so those runs encode every pack anew.
