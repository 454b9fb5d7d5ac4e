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
