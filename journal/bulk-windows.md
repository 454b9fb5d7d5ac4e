# Keeping large bodies out of the users' way

## Problem

In a drain of real sizes over a 100 MB/s link, write p99 rose to 1.6-3.3 s after 13 to 16 s, while reads barely moved. One run in
three had about 30 failed requests. The disk was seen to take 660 MB/s at that point.

## Finding the cause

Later the same command showed no such stall, and the disk took 2.2 GB/s. So each guess was tested by itself, with
`/proc/diskstats`, pressure stall information and `/proc/meminfo` sampled every second.

| Guess | Evidence | Verdict |
|---|---|---|
| Write amplification | The drain writes 750 MB/s; three replicas of 220 MB/s of bodies are 660 | No |
| Dirty pages, slow fsync | Dirty memory was flat; a write took 0.3 to 0.8 ms and a flush 0.2 to 0.4 | No |
| A full disk: the run writes 35 GB, and about 40 were free | With the free space reported 19 GB lower, 1,198 requests failed (the first with 507), but p99 stayed at 89 ms | Could explain the failures, not the stall |
| Deleting segments under `discard` | Up to 2.2 GB/s of discards raised a write's wait to 4 ms, and p99 to 129 ms | Not seconds |
| The disk is slower than the 750 MB/s that the run needs | With all logs sharing a simulated disk of 660 MB/s, write p99 climbed to 1.4 s and reads stayed fast | Reproduced |

The simulated disk is a build overlay that makes each group commit wait for its turn on one shared clock. Why the real disk was slower
earlier is not known; it is virtual, and other work shared it.

The defect was ours. The content window followed only heartbeats, which touch no disk. With the disks as the bottleneck the link had
no queue, so the window opened to 12 MiB on each of 40 nodes, and three copies of that, two seconds of disk time, stood in the logs
ahead of users' writes. The pacer could not help: its floor is 16 MB/s a node, three times the link's share. Users' own large
uploads did the same with 32 MiB a node.

## Options

The receiver now proposes content through a window that follows its own commit latency, and a leader does the same with users' large
uploads. One run each, on 2 x 20 nodes with the simulated disk, 20,000 changes and 800 writes/s:

| Design | Write p50, p99 in the drain | Drain rate |
|---|---|---|
| Link window only | 490, 1,147 ms | 82 MB/s |
| Commit windows, whose base latency rises as the link window's does | 98, 367 ms | 78 MB/s |
| The base never rises | 95, 293 ms | 84 MB/s |
| Also a pause after a slow commit on the primary, and a laxer window on the standby (kept) | 32, 167 ms | 61 MB/s |

A rising base lets windows that share a disk mistake each other's queue for the disk's own latency. Without the pause, one body in
flight on each of 80 shards was itself the queue. The pause trades drain rate for users' latency, as the pacer does.

The first and third designs also ran alternately, on 2 x 4 nodes with a simulated disk of 88 MB/s and a link of 14 MB/s. Write p50
was 660, 404 and 881 ms before and 92, 192 and 114 after; p99 was 1,524, 1,065 and 2,343 ms before and 216, 1,204 and 477 after.

Equal windows gave every shard the same rate whatever its queue, and raised the p99 of 256 clients with 1 MiB from 0.9 s to 1.5 and 1.6 s.
An upload window therefore grows with its queue, which brought 0.95 and 0.87 s.

Not built: sending heartbeats through the log. It needs no second window, but users would wait for the link's target of 50 ms.

## What else was in the tail

**The load generator.** Pauses of 100 to 200 ms hit reads, writes and the send delay together, while a sleeping probe process saw
none. A garbage collection trace showed marking phases of the same length: the generator built a 30 MB body by `append`, and the runtime
cannot preempt a copy. Allocating it in one step cut the send delay's p99 from 31 to 2.4 ms (one run each). A pause of 115 ms remained in one
later run, so the copy now also yields.

**New page cache.** This virtual machine returns free memory to its host, so a first touch costs about 4.5 ms of CPU per MB: 3.4 cores in
the drain. Dropping written pages with `posix_fadvise` cut that to 1.3 cores, but replication then read its bodies from the disk, write p99 did not
improve (160 against 139 ms), and large PUTs lost 13 to 23%. Not kept.

**Pacing group commits by small commits only**, so that one chunk does not lengthen the interval: write p50 4.3 ms against 4.7, and no better
p99. Not kept.
