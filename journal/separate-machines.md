# The drain on separate machines

The current figures are in docs/performance-separate-machines.md. This is how they were reached. Every figure is one run.

## The first full run: 324 s

At 12c74fc, on 2 x 40 machines of 4 cores, 20 million changes drained in 323.6 s with no violation. The pacer stayed at its floor of
1,000 units a second and node, and the write p99 still rose from 57 to 124 ms.

The machines explain the baseline. A round trip inside a site takes 2.5 to 3 ms idle and 6 to 9 ms under this load. A node moved
about 9,500 packets a second each way, for which its user-space tunnel took one core, as much as the node itself, and 10 to 14% of the CPU was stolen.
Two thirds of those packets are, by count, the two hops from client to gateway to leader, which batching cannot remove at 50 requests a second per peer.

## Batch size

A batch of 128 offers with 4 KiB bodies is 450 KB, which the leader sends to two followers ahead of users' writes. During one drain
on 2 x 5 machines of 4 cores, an experimental build pinned the rate and switched the batch length every 6 s. The baseline p99 was 35 ms.
Cells are the median per-second write p99 of each period, rounded.

| Units a second and node | 128 offers | 16 to 32 offers |
|---|---|---|
| 2,000 | 65, 60, 65 ms | 55, 55, 55 ms |
| 4,000 | 150, 95 ms | 70, 85 ms |
| 6,000 | 400, 250 ms | 120, 150 ms |

A batch now ends at 96 KiB of bodies, with 16 in flight (2723247). That leaves 1 KiB bodies nearly unchanged.

## What the changes gave together

Shorter batches, leader leases for reads (66f1592), the new pacing rule (407ab7a) and 8-core machines took the drain from 324 to 111 s.
They were not measured one by one at full size. `settings --min-drain-rate` (3ca6759) lets an operator choose the other end of the trade-off: 58 s, with twice the write p99.

## Wrong guesses

- **The pacer can always find a rate within the gates.** On 2 x 5 machines of 8 cores the write p99 was about 39 ms at 2,100 objects a
  second and node and about 40 ms at 5,100, against 28 ms before. Much of the cost is a step. At 2 x 40 it does grow with the rate.
- **Writes wait for fsync.** Reads hardly slow down during a drain and writes do, which suggested the disk. A probe on all 40 receiving
  machines had an fsync p99 of 0.5 to 6 ms before the drain and 1 to 7 ms during the fastest one. What remains is the Raft lane and the
  apply loop, which users' writes share with merges. That was not profiled.
- **Memory does not depend on the object count.** Near 5 million records a node the key filter no longer fitted its share of 192 MiB,
  and the insert rate of 2 x 20 nodes fell from 140,000 to about 55,000 a second. With 16,000 closed-loop clients, one request was then refused for 10 s,
  which ended the run. A restart with `index_memory_bytes` at 2 GiB, and half as many clients, gave 100,000 a second.

## After the write-back cache

The plan for a5bc6c6 was 10,000 simulation seeds, 200 chaos runs, real power loss, the full failback and the capped link. The first three
passed. The last two were not run, because two failures of the procedure used up the machine time:

- Eight simulation processes of 50 seeds each exhausted machines of 32 GiB. A process kept about 140 MB per finished seed (fixed in 9ea09bc),
  which a rehearsal with 8 seeds a process had not shown. 7,387 seeds had passed when the processes were killed. The other 2,613, including
  those that were interrupted, then ran in one process each.
- The failback on 2 x 40 machines waited about eight minutes at its first operator prompt, after the preload, and was abandoned.

The only drain with the new index is a rehearsal at a9546b9, before the pacer's reference rate rose from 8,000 to 12,000. On 2 x 4 machines of 4 cores under
1,500 writes/s a node, 600,000 changes drained in 30.5 s, which is 2,800 objects a second and node. The write p99 rose from 34 to 58 ms, and the median
from 20 to 27 ms. The pacer follows that added delay, so a cheaper index alone does not make the drain faster here. At that rate 20 million changes
on 40 nodes would take about 100 s. That is a projection, not a measurement.

The longest request of a switchover at 60,000 writes/s was 1,827 ms, against 549 ms at f554eaf. Two things changed between the runs and were not
separated: the code, including how reads are forwarded, and the generators, which had 3 cores and sent up to 647 ms late. Subtracting that delay still
leaves more than 1 s. Server CPU stayed at 56 to 62 of 320 cores, and the write p99 of the four seconds after the command was 1,081, 1,171, 827 and 387 ms.
A model reproduces [a similar tail](switchover.md#the-18-s-request).

## Seen once and not explained

- After a power loss of the whole primary with a saturated 80 Mbit/s link (92be912), a quarter of the requests timed out for 18 s
  although every shard had a leader after 4 s. No answer was wrong. A repeat recovered in 4 s.
  The likely cause is [repeated backfills](raft-host.md#repeated-backfills), found later: they stall the shards of one node, a quarter of these, for
  tens of seconds while its leaders look healthy, and they need a lagging follower and slow reads, as after a power loss. This is not
  proven.
- One fresh deployment never reported all shards of `b`. Its logs were not kept. Three staggered starts on one machine did not
  reproduce it. The script that restarted nodes was later seen to start one before its predecessor had released the port, which would explain it.
  Reading the confirmation found a defect with the same symptom. If a shard's replicas stopped between its first election and the arrival of
  the leader's first entry, the two followers looked wiped, and each waited for the other forever. A test reproduced it in every run. A disk
  that holds a term no longer counts as empty. Whether this was the cause is unknown.
- 8,192 closed-loop clients with real sizes overloaded 40 nodes while a backlog was built, and 15,071 writes ended with a timeout or status 500, not with `SlowDown`.

## With packs and the scheduler

Eight slices of 2 x 5 machines ran side by side, and the builds swapped between rounds. The drain of 2.5 million changes, on the same machines:

| Slice | 63c24dd | Write p99 (ms) | 4153aa2 | Write p99 without pulls (ms) |
|---|---|---|---|---|
| 1 | 69.3 s | 32, 40 | 45.8 s | 35, 35 |
| 2 | 101.6 s | 40, 149 | 78.0 s | 35, 47 |
| 3 | 87.2 s | 30, 75 | 54.7 s | 33, 42 |
| 4 | 99.4 s | 34, 111 | 43.6 s | 23, 34 |
| 5 | 119.3 s | 35, 127 | 48.3 s | 35, 37 |

The gain has a cost. In these runs' baselines the median read rose from 5.7-6.7 ms to 8.3-10.2 ms, and the read p99 from 15-19 ms to 19-30 ms. Server CPU per write
rose by 39% there and by 22% in steady runs. Peak memory rose from 540 to about 890 MB. The causes were not separated.

### The stale window

It was under 5 s in only two of these five runs. A pull gives up 250 ms after its round trip, and a new leader has no filter of the backlog at first. One such read extends the
window. On a capped link the pulled p99 was 297 to 324 ms, which is that deadline. Slices 1 and 3 had windows of about 30 s with no node marked slow during the drain, so
such marks are not the whole cause. The benchmark should count the stale reads as well.

### Slow nodes that were only busy

Nodes were marked slow by their round trips on seven of eight slices, apart from the injected faults. Most marks came while closed-loop clients built the backlog, and many ended within a minute.
In both full-scale runs the marks included a38, a39 and a0, the three replicas of one shard. So the cause may be that shard's load, which moving its leader does not remove.

### A run that failed

The second full-scale failback (d431760) ended after 16 of 20 million changes of its backlog, because one write got status 503 in 100 attempts. Up to five nodes of the primary were marked slow, and
the set changed seven times in 80 s. Four snapshots were installed, the last three in 7 to 12 s each, although no node had stopped. Shard 38 moved from a39 to a38 and then to a0.
From about the first of these moves, its replicas in turn received 150 to 290 MB/s where they had received 45, and the cluster's write rate fell from 190,000 to as little as 20,000 a second.

The likely sequence is that a transfer leaves a lagging follower in need of a snapshot, which saturates the new leader's network and causes the next mark. That is not proven, and it is not fixed.
The run was not repeated.

### A wider window on the link

Replies wait behind the other cluster's data, so an experiment let the link's window tolerate a whole base round trip of queueing instead of half. With 10 MB/s for each node, one run took
76.8 s against 81.5 to 85.6 s, on other machines and a later commit. Its write p99 rose from 50 to 89 ms. It was not kept. One cap for the whole cluster gave 56.4 s with no change, so
most of the loss is in the split of the link. A video queues one chunk at a time behind up to 512 photos, which leaves the videos for last.

### Listings past the limit

At 30,000 listings a second, fewer succeeded than at 10,000, with about half of the primary's cores busy. A listing needs all 40 nodes, so a refusal by one wastes the work of the others.
The rates in between were not tried, and no profile was taken.

### Runs that did not complete

| Run | What is known |
|---|---|
| Real sizes on a capped link, 63c24dd | Drained in 153.5 s; stopped during the check |
| 2,500 writes/s of real sizes, one run each of 58292ec and 63c24dd | Stopped after 85 s with no result. They were the slowest of their round, so the ranges may be optimistic |
| A starved node during a drain, 4153aa2 | Drained in 94.7 s; stopped during the check |
| `compact` at full scale | Stopped after 45 s, when it had finished the primary. It reported unshipped changes on one shard although the load had ended |
| Four runs with a node fault and two failbacks | Errors of the procedure; no figures |

## Growth at 3878ab2

One deployment of 2 x 20 nodes of 4 cores at commit 3878ab2, with no added delay, grew through `--filler-objects`. At each size it drained 1 million
changes of 1 KiB under 10,000 writes/s. Object counts are estimated from request counts.

| Objects | 2 million | 12 million | 100 million | 100 million, `index_memory_bytes` 2 GiB |
|---|---|---|---|---|
| Index of one node | not measured | 0.65 GB | 4.5 GB | |
| Peak node memory | 431 MB | 787 MB | 648 MB; 1.0 GB under saturating uploads at 70 million | 4.1 GB |
| Restart of a cluster | 2.1 s | 1.8 s | 4.1 s | 4.0 s |
| Drain | 7.9 s | 9.0 s | 11.3 s | 10.0 s |
| Server CPU during the drain, per foreground write | 3.6 ms | 3.8 ms | 6.9 ms | 5.8 ms |
| Listing of 1,000 keys, median | 24 ms | 31 ms | 25 to 29 ms | 23 to 26 ms |
| Refilling a wiped node | not measured | 13 s | 109 s | |
| Closed-loop uploads/s | 118,000 | 144,000 | about 55,000 at 70 million | 88,000 |

At 12 million objects one node of the new primary was down, and the requests sent to it failed. The third drain ran in a new bucket, 20 s after a restart,
and the fourth in a bucket of 32 million. `verify` had not finished at 100 million when it was stopped after 55 s.

That commit's key filter had a fixed size and turned itself off at about 5 million records a node. The filter now grows with the records, and this table has not been measured again.

At f554eaf, closed-loop uploads of 4 KiB on 10, 20 and 40 nodes of 4 cores reached 36,200, 78,400 and 142,800 a second.

## Figures of earlier commits

These stood in the manual, and later commits have changed most of them. No completed check found a violation. Release 1.0.0 is commit 63c24dd.
Latencies are in milliseconds, and a pair such as "23, 34" is the p99 before and during a drain. Plain TCP carried 150 to 300 MB/s into a machine.

### Failback under other loads

One run each on a slice at 4153aa2, with 2.5 million changes of 4 KiB under 7,500 writes/s except as stated. No request failed.

| Load | Changes | Drain | Write p99 | Read p99 | Gates missed |
|---|---|---|---|---|---|
| 300 writes/s | 1 million | 15.1 s | 18, 21 | 16, 20 | None |
| 15,000 writes/s, twice the peak | 1 million | 18.9 s | 30, 37 | 19, 23 | Pulls |
| 64-byte bodies (58292ec) | 1 million | 6.2 s | 21, 36 | 13, 18 | Writes, pulls |
| Real sizes at 400 writes/s (58292ec); p99 under 1 MB | 40,000 | 24.2 s | 48, 55 | 38, 45 | 50 ms, pulls |
| Each node limited to 2 cores | 1 million | 23.9 s | 26, 51 | 20, 34 | Writes, reads, 50 ms, pulls |
| The new primary's disks capped at 150 MiB/s and 500 operations/s | 1 million | 38.2 s | 109, 179 | 20, 22 | Writes, 50 ms |
| No delay added to the link | 2.5 million | 71.6 s | 29, 49 | 25, 38 | Writes, reads, pulls |
| A link of 150 ms | 2.5 million | 54.4 s | 30, 32 | 25, 24 | Pulls, the new primary's peak backlog |
| `index_memory_bytes` of 16 MiB | 2.5 million | 55.2 s | 24, 71 | 20, 36 | Writes, reads, 50 ms, pulls |
| `settings --min-drain-rate 20000` | 2.5 million | 32.9 s | 31, 50 | 32, 35 | Writes, pulls |

### Real sizes on a capped link

`--backlog 40000 --rate 400 --real-sizes --concurrency 64` on a slice. The 2.5 GB that nothing supersedes need 50 s at the link's 50 MB/s, and users upload at about 60% of that rate.
The p99 is for bodies under 1 MB. No request failed.

| Cap | Commit | Runs | Drain | Over bytes / link rate | Write p99 | Stale window |
|---|---|---|---|---|---|---|
| 50 MB/s for the cluster | 4153aa2 | 1 | 56.4 s | 1.11x | 44, 52 | 18 s |
| 10 MB/s for each node | 58292ec | 3 | 82 to 86 s | 1.6 to 1.7x | 36 to 91, 53 to 134 | 4.5 to 32 s |
| 10 MB/s for each node | 1.0.0 | 2 | 98 to 100 s | 2.0x | 108 to 112, 110 to 113 | |

With a cap for each node, the last 30 objects took 19 s, because a video can use only its own node's share of the link.

`--metadata-backlog 625000` queues deletes and ACL changes behind those bodies. With a cap for each node they were durable on the new primary after
**9.5, 11.6 and 12.7 s** at 58292ec, and after 17.0, 18.9 and 21.5 s with 1.0.0.

### Steady load

`bench steady`, on a slice except for the last row. The p99 is for bodies under 1 MB.

| Load | Commit | Runs | Write p50 | Read p50 | Write p99 | Failed requests | Server CPU per write |
|---|---|---|---|---|---|---|---|
| 7,500 writes/s of 4 KiB | 58292ec | 8 | 9.2 to 17.5 | 4.8 to 8.1 | 19 to 42 | 0 | 1.6 to 1.8 ms |
| | 1.0.0 | 4 | 11.6 to 16.1 | 4.2 to 5.5 | 28 to 34 | 0 | 1.3 to 1.4 ms |
| 2,500 writes/s of real sizes | 58292ec | 3 | 16 to 45 | 8 to 17 | 118 to 328 | 0 | 5.6 to 5.8 ms |
| | 1.0.0 | 3 | 47 to 92 | 17 to 23 | 1,139 to 6,062 | 0 to 7,247 | 5.3 to 5.8 ms |
| Full scale, 20,000 writes/s of real sizes | d431760 | 1 | 53 | 21 | 537 | 7 of 669,000 | 5.4 ms |

Real sizes ran for 25 s, which is less than the age at which bodies are packed. So these runs do not show that packing keeps up.
The full-scale run uploaded 1.5 GB/s, and its replication lag had a p99 of 14 s. Under 60,000 writes/s of 4 KiB that p99 is 180 to 230 ms.

With `bench s3` at full scale, 1,024 closed-loop clients uploaded 13,100 objects of 128 KiB a second. Each generator had a median of 37 to 45 ms and a p99 of 485 to 582 ms.
The tail is in replication: its mean ranged from 5 ms on one leader to 91 ms on another, while no node's mean sync exceeded 6 ms. The nodes received 110 to 230 MB/s, close to the network's limit.

### A failed or slow node

`bench steady --event` at the peak load. The figures cover the requests to other nodes, of which none failed. A node that is starved of CPU is stopped for 30 ms in every 45.

| Event | Setting | Runs | Longest request | Write p99 after 5 s, over the steady one | Longest request with 1.0.0 |
|---|---|---|---|---|---|
| Killed | Full scale, d431760 | 1 | 868 | 1.1x | |
| 30 ms of delay | Full scale, d431760 | 1 | 152 | 1.1x | |
| Killed | Slice, 58292ec | 3 | 675 to 741 | 0.9 to 1.4x | 917 and 1,220 |
| Paused | Slice, 58292ec | 3 | 651 to 745 | 1.1 to 1.2x | 1,073 |
| Starved of CPU | Slice, 58292ec | 2 | 72 to 80 | 1.4 to 2.05x | 146 |

With a starved node in the new primary, two slices drained in 55.0 and 94.7 s at 4153aa2. The second took 78.0 s without it, a ratio of 1.21, but its check did not complete.
The first has no run to compare with.

### Failover and switchover

`bench steady --event`, one run each at full scale under 60,000 writes/s, at d431760. The clients do not retry, so their requests fail until a failover ends.

| Event | First write of the new epoch | Failed requests | Longest request | Write p99 before |
|---|---|---|---|---|
| `switchover` | 1.5 s | 0 | 415 | 51 |
| `failover` | 2.9 s after the kill | 236,629 | 446 | 31 |
| `automatic-failover` | 9.2 s after the kill | 754,269 | 407 | 177 |

### Space and repair

One run at full scale, at d431760, with 41.9 GB of real sizes. After `compact`, the primary's data directories held **1.45 bytes per live byte**, of which packs were 1.43.

One node with 1.6 GB of fragments was then killed under 20,000 writes/s of 4 KiB, with `settings --repair-delay 5s`. Its 506 packs were at full strength 15.8 s later.
Without the delay, that is 150 MB/s of rebuilt fragments. No request to another node failed. The write p99 was 24 before and 30 from the 5th to the 25th second, and the read p99 18 and 20.
The store is small, so the start and the end of the repair lower that rate.

### Listings

`bench list --albums 200000 --rate 5000 --shapes album --list-rates 10000,30000`, which is 10 million objects. One run at full scale, at d431760. No page was wrong, and no write failed.

| Offered listings/s | Answered/s | p50 | p99 | Refused with `SlowDown` | Write p99 | Busy server cores |
|---|---|---|---|---|---|---|
| 10,000 | 9,981 | 29 | 60 | 0 | 35 | 106 |
| 30,000 | 5,902 | 590 | 741 | 81% | 53 | 169 |

### Power loss and clock skew

Two runs on a slice at 58292ec, with a capped link. A power loss drops the unsynced writes of a machine.

| Run | Faults | Requests checked | Acknowledged writes | Violations |
|---|---|---|---|---|
| `bench failback`, 1 million changes | During the drain, two nodes of the new primary lost power in turn, and then all five | 3,129,061 | 1,383,562 | 0 |
| `bench steady --event external` | The clocks of `a` were 30 s ahead. Two failovers with the link cut left two epochs undrained, and the primary lost power while both drained | 1,437,801 | 525,472 | 0 |

## The large versioned store

Question: the large versioned store drained in 68.2 s at d468c6b, while a rule that has since been fixed evicted held copies, and its check was stopped. How long does it take at 1e747f9, and does its history check pass?
It needs a slice, because ten nodes with 24 million records each do not fit on one machine's disk. A small versioned store on a second slice gives the ratio.

| Store | Commit | Slice | Drain | 50%, 90%, 99% drained | Steal of the senders | Steal of the receivers | TCP | Check |
|---|---|---|---|---|---|---|---|---|
| Large | d468c6b | Earlier machines | 68.2 s | | | 10%, 46% | 442 | Stopped after 170 s |
| Large | 1e747f9 | 1 | 47.9 s | 19.7, 36.5, 46.9 s | 2%, 11% | 2%, 9% | 509 | 0 violations in 8,089,909 requests |
| Small | 1e747f9 | 2 | 37.2 s | 16.3, 34.0, 36.8 s | 11%, 55% | 11%, 22% | 393 | 0 violations in 7,897,869 requests |
| Large | 1e747f9 | 2 | 54.9 s | | 2%, 13% | 14%, 18% | 465 | Stopped after about 120 s |

Steal is for the median and the worst machine. The first run peaked at 1.66 GB a node. No run of 1e747f9 evicted a held copy, with 13 GB or more free on the first slice.
The machines differ from those of the first run, so these runs do not show how much of the gain is due to the fix.

The check passes. It compared 2,865,507 versions of 1,896,698 keys on both clusters, and `verify` found no difference among 42,865,507 objects.
It took 541 s, where five minutes were expected, and `verify` 77 s more. About 480 s of that list the versions of each written key, while the progress counter does not advance. The last run's check was stopped because it could not end in the time left.

Versioning costs more than the store's size: the small versioned store took 2.5 times the 14.7 s of an unversioned one on other machines. Its deletes and ACL changes were durable after 22.7 s, and the large store's after 14.0 s, against a target of 5 s. The cause was not examined.
The checked large run missed the four latency gates, and that of the new primary's peak backlog with 157,875 objects against 155,115. The three runs used 46 core-hours.
