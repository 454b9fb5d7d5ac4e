# The order of a drain, and its first seconds

## Problem

The dirty list drained in the order of its oldest changes. On 2 x 5 machines a revocation therefore took as long as the whole drain, and 14% of reads waited for a pull until its end.
Four in five objects of that backlog are new keys, which nobody can see in a wrong state. On 2 x 40 machines the senders had leaders after 1.0 s, but had shipped 1% only after 4.3 s.

## Corrections first

An entry now records whether its first change created the object. That costs no lookup, because the write has loaded the row. A round scans its entries three times.
The question was where the results of the first two passes wait until the third moves the head of the list.

| Option | Finding |
|---|---|
| In the leader's memory | Not built. The backlog would stand still for seconds, which status reports as a stall. A new leader would repeat a fifth of the drain, and its filter would bring the pulls back. A later write of the peer would retain a change that had been applied |
| Offer them again in the third pass | Not built. It reads every hot record twice, and reports as superseded what was applied first |
| A queue for each kind | Not built. The shipped version, the drain log and retention all rely on one position per entry and one head |
| One byte per position, in rows of 1,024 (kept) | One command for each 100 ms. The acknowledgement that passes those entries repeats their results for the drain log, which is unchanged |

A command can commit after its proposer has stopped waiting. So an early result is counted only if its byte was zero, and the ordinary acknowledgement names the number of early results that it has seen.
Without that number a late command counts an entry twice. A planted defect checks it.

An early result prevents a retained copy only for the changes that its own entry stands for. The first draft looked only at the row's latest position, which after two failovers can belong to another epoch.

Only the third pass defers, because the deferred lists grow in the order of their positions. A second cursor over those lists lets a standby's large overwrites go first, without a new format.

A key that the sender had never seen counts as new even if the peer has an undrained write of it. That takes two failovers, and only delays the key, which is still pulled.

**Wrong guesses.** "Every correction is answered" was first defined as "the first pass has reached the tail". The merges of the reverse direction add entries for dates, so the tail kept moving, and the
benchmark reported the whole drain. The first simulation did not catch its planted defect: its preload had not shipped before the cut, so it had no corrections.

## The first seconds

A trace of one shard on 2 x 3 nodes and seven cores, with a round trip of 40 ms, before the changes below:

| Seconds after the start of the process | Event |
|---|---|
| 0.16 to 0.25 | The log is scanned and the index is open |
| 0.43 to 0.48 | The replicas have their watermarks from the control group, and are confirmed |
| 0.56 | The shard has a leader |
| 0.61, 0.77 | The new primary knows that leader; it has the filter, after a handshake of 0.10 s and a scan of 0.04 s |
| 0.84 | The round that the outage had interrupted ends. Its 146 entries waited for a handshake and a pack |
| 1.05 | The first batch of the backlog is acknowledged |

| Change | What it removes |
|---|---|
| The interrupted round joins the backlog's | 0.27 s in that trace, and more where its pack waits behind the reverse catch-up |
| Both clusters open their connections during the elections | Three round trips before the first offer, filter and pull |
| The primary's catch-up ships 15% more than its users write, for up to 30 s | At full scale, 1.4 million objects in seconds 2 to 6 |
| The first lookup has 1,024 to 2,048 records, and each next one runs in the background | In `BenchmarkReadBacklog`, the p99.9 of a batch's wait fell from 129 and 134 ms to 27 and 33. CPU stayed at 14 to 15 µs an object |

Of those 14 µs, about half is the record's block, which is read and decompressed for one or two rows, and a sixth is the body. That is 4 core-seconds for a node's 280,000 objects, on senders that are three quarters idle.
So the sender's cost was left there.

## On separate machines

The question was whether the passes bring deletes under 5 s at 500,000 changes a node, and how much of the start the other changes remove. 2 x 5 machines, 2.5 million changes, 7,500 writes/s, 40 ms.
Both runs are of f010f6ba on the same machines, one each. The second has no passes, joined rounds, early connections or yielding catch-up; these were not timed one by one.
**The receivers' median steal time was 3% in the first and 17% in the second, so the drain's gain is overstated by an unknown amount.**

| | With | Without |
|---|---|---|
| The backlog's round starts | 0.3 to 0.5 s | 1.1 to 1.4 s |
| 1% shipped: median and last sender | 1.0, 1.3 s | 4.6, 8.4 s |
| Deletes and ACL changes | 11.1 s; six of ten shards by 2.5 s | 20.1 s |
| Drain | 11.9 s | 20.3 s |
| Both clusters agree | 14.7 s | 21.5 s |
| Stale window | 0.60 s | 0.60 s |
| Requests that pulled | 1.4% | 4.2% |
| Write p99 before, during | 23, 122 ms | 24, 120 ms |
| Pulled p99 (limit) | 253 (85) ms | 184 (88) ms |

The 11.1 s were a flaw. During the outage four shards had joined rounds, and what followed was less than eight times as long. Its corrections then waited for the whole earlier claim.
A standby now claims everything. That has a test, but has not run on separate machines. An earlier run of 3b28375f, on other machines, had 3.6 s, and no pull after the fourth second.

**What stands in the way.** Both runs miss every latency gate. The worst second is the first of the drain, 233 ms, in which the receivers merge corrections as fast as they arrive. A pull takes a round trip and
a commit, so its p99 follows that of writes. The stale window is the restart itself. It was 1.2 s in that earlier run, where the leaders were elected by 0.5 s and answered 0.7 s later, probably after their replay.

## A full link

Two pieces come from commit 64c2604, whose journal has their measurements. Pulls that may carry a large body have their own connection, and a late one is repeated without it. Before, a revocation waited behind
pulled photos, and the probes behind them made the peer look unreachable. Batches are compressed, from 102 to 37 bytes for a delete. The link is now charged their real size in place of an upper bound.
