# The drain at full scale: its start, its bulk and its tail

Full scale took 17.9 s, [where the network needs 4.6](where-the-time-goes.md#at-full-scale). The aim was 12 s.
**The default took 13.9 s, and the fastest setting 10.9 s. Neither is within the latency gates.** On the slice with a slow sender and receiver, the default is no faster than 5a4f9e05.

## Questions for separate machines

One machine shows neither the network's limit nor noisy neighbors.

1. On the slice, what does the drain wait for in its first seconds and in its bulk? How fast is it with every limit for users lifted, and how fast can it be within the gates?
2. What does each change gain there, and do the changes made for one machine harm separate machines?
3. Is the drain of real sizes on a capped link no slower?
4. At full scale, do replicas that are not neighbors shorten the last tenth?
5. With spare receivers, which a slice lacks, what limits the bulk and the tail? 2 x 15 machines are the fewest that have them.
6. Does a limit on the slowdown of single leaders remove the tail that the control loop adds, and what does it cost users? That needs 2 x 15 machines too.
7. Does that limit matter among 40 leaders? This stayed unanswered: the run without it did not start, by an error of the procedure.

A **replay** restarts both clusters from a copy of their data directories after the failover, with an experimental build. It takes 45 s, has no history check, and no added slow node.
Stolen time changed from run to run, so one build's drain varies by half. Pairs such as "29, 75" are the write p99 in ms before and during a drain. [The manual](../docs/performance-separate-machines.md) has the checked runs.

## Where the time goes

The first column is the second run of [6d22842c](where-the-time-goes.md#at-full-scale). **Its machines were noisier, so this is no alternating comparison.** The others ran on one set of machines, with this entry's changes and the [control loop](drain-control-loop.md).
Plain TCP was not measured again, so the limit is the earlier one.

| | Before | Default | `--min-drain-rate 100000` |
|---|---|---|---|
| **Drain, and the limit** | **17.9 s; 4.6 s** | **13.9 s; 4.6 s** | **10.9 s; 4.6 s** |
| Seconds until half of the shards, 90% and the last had: | | | |
| - shipped 1% | | 1.4, 1.9, 2.2 | 1.4, 1.9, 2.4 |
| - shipped half | 8.7, 12.3, 14.2 | 6.4, 9.1, 12.1 | 5.4, 6.4, 8.3 |
| - shipped everything | 12.8, 15.7, 18.0 | 11.5, 12.8, 14.1 | 8.4, 9.4, 10.8 |
| Long tail | 2.3 s | 1.3 s | 1.4 s |
| Objects shipped in the first 5 s | 23% | 32% | 44% |
| Write, median and p99, before; during (ms) | 16, 82; 32, 191 | 9, 38; 20, 75 | 8, 19; 21, 116 |
| The median receiver: cores computing; stolen; disk busy | 46%; 16%; 40% | 49%; 5%; 33% | 56%; 12%; 45% (ten of them) |
| - received (MB/s) | 99 | 135 | 176 (ten of them) |
| The median sender: cores computing; stolen; sent (MB/s) | 32%; 15%; 97 | 28%; 3%; 120 | 37%; 2%; 165 |
| What the bulk waits for | Grants | The sender's pace: 100,000 objects a second, divided by a slowdown of 3.6 | Not analysed |
| Why the last were last | Noisy neighbors | Not proven. The primary's leaders changed over 30 times during the drain | Not analysed |

## The changes

### Packs beside the corrections

No fragment moved until second 3.5, while the corrections used 20 MB/s. The final pass now runs beside the early ones, and only its offers wait. Replays on the slice:

| Build | Drain (s) |
|---|---|
| Before | 13.2, 11.5, 15.2, 14.4, 9.1 |
| Before, without the governor; and with twice the jobs too | 13.7; 14.2 |
| Offers wait until the corrections' packs are built | 10.4, 13.3, and once over 17 |
| **Offers wait until the corrections are read** | 9.8, 10.0, 9.0, 10.1, 17.6 |
| The same, with direct writes and the cheaper index | 8.5, 11.3, 9.5, 10.9 |
| The same as the bold row, with nine jobs | 8.9, 12.8, 9.3, 10.4, and once over 17 |
| The same, without the shared window that probes the link | 8.7, and one run without a result |
| The same, and fixed windows of 3 MiB | 14.0, 13.8 |

The median fell from 13.2 to 10.0 s. On 2 x 15 machines it was 11.8 s before (one run), and 11.8, 10.5, 10.7 and 10.8 after.
The slow runs that were examined had a receiver that was marked slow or lost 30 to 50% of its time. Without its fifth node a slice writes the code 2 + 2, so each receiver takes half as much again.

**Wrong guesses:** that the governor limits the slice's bulk, or the number of jobs, or the paths' windows. None of those changes showed through the noise.

### Replicas that are not neighbors

The ring of a new cluster now steps through the list of nodes in strides of up to a third. A node keeps its four peers. A stride that divides the node count would form closed triples, whose leadership cannot spread, so it is coprime.
Its own gain was not measured, because a replay cannot change the placement. `TestReplicasAreNotNeighbors` shows that 16 successive slow nodes of 40, in five failure domains, leave every shard a leader.

### A limit on a leader's slowdown

The control loop gave each node a budget. A sender with four shards then ended 3 s late (14.4 s), and so did a receiver with three shards and a slowdown of 5.5 (13.2 s). Both budgets now grow with the shards that a node leads,
and the cluster's median bounds a leader's own slowdown. Replays on 2 x 15 machines, alternating:

| The receiver's part | Drain (s) | Write p99 |
|---|---|---|
| With | 12.4, 12.9, 11.0 | 39, 56; 29, 49; 35, 54 |
| Without | 13.6, 11.7 | 34, 48; 23, 43 |

**That gain is within the noise.** It was kept for the case above, which 40 leaders meet more often.

### One machine

One run of the default `bench failback` before the two changes below, and one after, on a busy machine. Both windows last 30 s. The second one's baseline was already overloaded, so neither says anything about latency.

| Written, for 1.8 GB of bodies | Before | After |
|---|---|---|
| Bodies on the plain route; packs that the primary wrote | 735 MB; 432 | 39 MB; 35 |
| Fragments. The code 7 + 3 alone needs 2.6 GB | 3.0 GB | 2.8 GB |
| The primary's log, of which users' writes are 2.1 GB | 3.3 GB | 3.2 GB |
| The standby's log: those writes again | 1.8 GB | 1.7 GB |
| The rest of the nodes' writes, mostly the indexes, which other changes reduced | 3.4 GB | 2.0 GB |

So the packed route writes little beyond its parity. The sender packed nothing for itself, and repairs wrote at most 28 MB.

- **A false finding of a scarce link** probably sent that third along the plain route: on loopback, any wait for a processor counted as a queue. A delay of 1.5 ms no longer does.
- **The control loop shrank the packs** to about 250 KB in a smaller run (986 for 234 MB), because it spaces batches by more than the collector's idle timeout. They now wait to fill, and had a mean of 3.6 MB.
- **Fragments bypass the page cache.** Allocating its pages took 0.54 of the 1.0 cores that the primary spent on their writes. A fragment of 1.2 MB took 1.46, 1.67 and 1.33 ms of processor time, against 2.17, 1.55 and 1.78, in a loop that reuses warm pages.

Not done: followers look up the rows of the jobs that they build (0.5 cores), although a leader delegates most jobs only to wait for the same grants.

## Both ends

Replays on the slice, before the control loop, with a fixed rate of offers that also covers the corrections:

| Offers a second and node | Drain (s) | Deletes (s) | Write p99 |
|---|---|---|---|
| No limit, and no governor | 8.9 | 3.2 | 26, 120 |
| 18,000 | 17.6, 24.9, 18.6, 18.3 | 8 to 9 | 112, 72; 34, 98; 36, 138; 20, 76 |
| 10,000 | 29.4, 30.8; two more of 31 s have no latencies | 13 to 15 | 25, 39; 30, 62 |
| 5,000 | 61.5; one of 69.6 s and two others have no latencies | 25 | **21, 24** |

Only the last run was within the latency gates. **The default is not that end:** it would take a minute, and leave revoked grants in force for 25 s where the target is 5.

## What stands in the way

1. **The gates.** At a third of the default's rate, write p99 still rises by half or doubles. Corrections alone, without any fragment, raise the mean replication stage from about 5 to 15 ms.
2. **12 s by default.** The control loop holds the bulk at 27,000 objects a second and node. Without it the same machines took 10.9 s, with a p99 of 116 ms in place of 75.
3. **Changes of leader during a drain.** Two shards whose receiving leader moved in the fourth second ended 3 s after the median one. A failed offer ends its round, which discards up to 128 MiB of built packs. Offering again at the new leader was not built.
4. **A noisy leader slows its followers' grants,** because it reports its own long round trips as theirs. Two followers with a leader that lost 41% of its time had disk slowdowns of 22 and 32.
5. **Versions.** One slice took 36.9 and 23.9 s with these changes, and 34.5 s with 5a4f9e05. The first run had a write p99 of 758 ms against 181, a stale window of 6.3 s, and a mean apply stage of 88 to 153 ms in its fourth and seventh second. The second had 69 ms and 0.5 s, from a baseline of 14 ms. The cause was not examined.
