# An hour of real sizes

## Problem

`bench soak` had never run for an hour, no short trial had passed every gate, and its default rate was a guess: 1,600 writes a second on 32 cores, or 400 on eight.

## The capacity

2 x 5 nodes and the generator shared eight vCPUs, with the data on tmpfs, at commit d468c6bf. Other work filled the machine's other 24 vCPUs. Each row is one run.

| Command | Writes/s | Failed requests | Write p99 | Server CPU a write |
|---|---|---|---|---|
| `bench steady`, 45 s | 600 | 0 | 51 ms | 5.9 ms |
| | 1,200 | 0 | 309 ms | 4.6 ms |
| `bench steady`, 40 s | 1,500 | 0 | 75 ms | 3.8 ms |
| | 2,000 | 37 | 762 ms | 3.3 ms |
| `bench soak`, 160 s and one failback | 1,500 | 0; every gate passed | 47 to 340 ms | |
| `bench soak`, 120 s and one failback | 1,800 | 0 while steady, 6 in the drain | 65 to 389 ms; 1,098 in the drain | |

The capacity is taken as 1,800, the highest rate without a failure in a steady phase, and the default is 70% of that. Batches make a write cheaper as the rate rises, so 70% of the capacity still took 77% of the cores.
The default does not grow beyond eight cores. Nothing larger was measured, and four times the rate would write about 2.4 GB/s, which is more than this machine's disk takes.

## The hour

[The manual](../docs/performance-storage.md#an-hour-of-real-sizes) has the result. Ten of the twelve steady periods and both drains passed every gate. Two periods had refusals and requests of several seconds.

| Period from | Refused uploads | Longest write under 1 MB | Cause |
|---|---|---|---|
| 1,236 s | 98, all at one node | 2.8 s | Not recorded. The p99 of a plain TCP echo on the same cores was 13 ms, against 4 to 6 in the clean periods |
| 2,771 s | 329 | 4.8 s | For most of 45 s the eight cores were fully busy, and the deployment's processes often had only five of them, where they need six |

After the first, a sampler compared the cores' busy time with the deployment's own every 2 s. The second was the only interval of over 20 s in which other processes took two or more cores, and every refusal since then fell into it.
No scrub ran, and the logs compacted no more than usual. Reclaiming rose, from at most 330 MB in 10 s to 490, only after the refusals had begun.

**Wrong guesses.** The first began about four minutes after a failback, which suggested a timer. Nothing happened four minutes after the second failback.
A nice value of -15 was expected to protect the deployment. With `kernel.sched_autogroup_enabled`, Linux compares nice values only within a session; `/proc/PID/autogroup` sets the session's own.

No product code changed, so the hour was not repeated. An hour on cores that nothing else can use has not been run.

## What is not a leak

`LIVE IN PACKS` was 3.3 to 3.9 GB before the first failback, for 1.5 GB of objects. At this rate a key is overwritten about every 18 s, and a leader reads the packs' counters once a minute, which probably explains the difference.
It rose by about 1.5 GB at each failover, the size of one held copy of every object, and then stayed level.
