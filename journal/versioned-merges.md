# Where a versioned drain's time goes

## Problem

The goals are deletes and revocations within 5 s, and a drain within 1.5 times the unversioned one. **The second is missed: it takes 2.1 to 3 times as long.
The first holds for 600,000 changes (3.0 to 3.4 s), and is missed with 300,000 more deletes and ACL changes (7.7 and 8.1 s).** Nothing here ran on separate machines.

Every run is `bench failback --nodes 3 --backlog 600000 --rate 3000 --link-delay 40ms` on 32 cores, with temporary tracing and without the final reads, except as stated.
The "second machine" ran nothing else, but its host did: series with much steal are marked.

## Before

One run each at 6ab1b468, under `perf`, on a machine with other work at a low priority. Times are seconds from the restart.

| | Unversioned | Versioned |
|---|---|---|
| Records; offers | 343,000; 343,000 | 502,000; 573,000 |
| First pass (deletes and edits): records; half and 90% of its batches answered | 72,000; 0.7, 1.0 | 139,000; 2.4, 3.4 |
| Deletes and ACL changes durable | 1.1 | 4.8 |
| Second pass (overwrites) | 13,000; 2.1, 2.5 | 104,000; 5.7, 6.8 |
| Final pass (new keys) | 258,000; 3.1, 3.8 | 260,000; 7.3, 8.2 |
| The first and the last shard end | 3.8, 3.9 | 8.1, 8.6 |
| Drain | 3.9 | 8.8 |
| Mean time of a first-pass batch at the receiver | 31 ms | 363 ms |
| **Receiver, core-seconds** | 26.8 | 91.8 |
| Applying merges, on three replicas | 5.0 | 28.8 |
| of which units that need a plan | | 16.8 |
| of which lookups of rows that few objects have | 1.3 | about 6 |
| of which lifetime indexes | | 2.4 |
| Decoding commands | 1.1 | 2.3 |
| The leader's decoding, prefetch, evaluation and proposal | 4.3 | 12.1 |
| Flushes | 2.2 | 7.0 |
| **Sender, core-seconds** | 14.2 | 68.7 |
| Merging the new primary's writes and their slices | 0.8 | 20.7 |
| Looking up records and summaries | 2.1 | 9.2 |
| Reading units | | 6.0 |

The limit is each shard's apply loop, of which merges get half. With the unversioned 6 µs for each offer, 502,000 records on six shards would need 1.0 s of the drain. They cost 21 µs, which is 3.5 s.
The drain waited for four things:

1. **Revocations waited for packs.** The unit of a delete marker carries the body of its key's highest version, so nearly every batch of the first pass had a body. The receiver collected those
   in a pack for up to half a second, with only 16 elastic batches in flight. The pass advanced when it fell behind its schedule of 3 s, while the receiver's apply loops were about 20% busy.
2. **The old primary's apply loops stalled** for 0.5 to 1.4 s at a time, and for 4 s under steal. They merged a dozen batches of the new primary's key edits in one step, each of which reads a history from the disk. The drain's claims and acknowledgements share that log.
3. **The governor,** after the apply loops had become 35 to 55% busy. The longest step of each half second took 20 to 90 ms, and stack samples showed iterators that sorted the memtable.
4. **Flushes.** In the second half, 20 to 60% of the apply steps saw the slowdown of 32 that a late flush causes.

The tail from 90% to the end is under half a second.

## Changes

None changes a format or a row. `BenchmarkFailback -backlog 400000` now hashes every row of both clusters, and changes 1 to 3 kept that digest.
Its times are thread CPU µs per versioned record, from one pair of runs side by side on a busy machine. Stages that a change does not touch differ by about 5% in such a pair, and once by 25%, so changes 2 and 3 are near the noise.

| Change | Its own gain |
|---|---|
| 1. A counting filter in memory rules out the lookups of pending offers, sentinels, overtaking edits, missing changes and the purge history | Apply 16.2 to 13.5, evaluate 11.5 to 10.1. The benchmark's unversioned run has none of those rows. On real processes that lookup took 1.8 of the receiver's 26.8 core-seconds, and its removal was not timed alone |
| 2. A batch decodes each node of a lifetime index once | Apply 15.2 to 14.4 |
| 3. An iterator over one object's rows sorts only those | Apply 12.2 to 11.9; the old primary's apply 59.9 to 53.5. The longest steps on real processes did not measurably shorten |
| 4. The first pass's bodies go through the receiver's log | Deletes durable after 3.1, 3.2, 3.0 s against 3.9, 3.5, 4.0, on the second machine. The drain: 6.9, 6.9, 6.4 against 7.7, 6.1, 6.6. Write p99: 101, 174, 114 ms against 115, 105, 95 |
| 5. A standby has one merge with key edits in its log | Its longest apply step: 0.26 s against 1.4 and 1.7. Under heavy steal, 1.3 and 2.7 s against 1.8 to 4.6. No gain in the drain could be resolved. That build exempted the merges before the shard had logged the new epoch |

Changes 1 and 2 together, on the second machine: drains of 6.7, 6.6, 7.0 s against 8.2, 7.3, 7.4; the receiver's CPU time 67, 65, 68 s against 92, 75, 76; write p99 70, 86, 66 ms against 112, 84, 75.
A later series of changes 1 to 3, under steal, showed no shorter drain: 8.8, 7.3, 8.4 s against 9.9, 7.7, 7.6.

Change 4 makes the first pass denser, and its series above had the higher write p99. That preceded the governor that follows users' whole latency. With that governor and `--metadata-backlog 300000`, on the busy machine:

| | Deletes durable, s | Drain, s | Write p99, ms |
|---|---|---|---|
| Without change 4 | 8.4, 9.0 | 14.0, 16.4 | 78, 113 |
| With it | 7.7, 8.1 | 12.3, 13.9 | 73, 76 |

Its cost is that those bodies, of up to 8 KiB for each unit, enter the log and are packed later.

## Log entries that carry the leader's rows

Commit 10a0b5c0 has a prototype, which the next commit removes. The leader runs the ordinary merge on a scratch batch, and logs each unit's rows, its changes to the counters, and a hash of the object's null version, summary and sparse rows.
A replica stores the rows if that hash still matches. Otherwise a user's write or an earlier batch has changed the object, and the leader repeats the unit as an ordinary merge. So does a unit that it cannot express.

| Alternating runs on the busy machine | Ordinary merges | Resulting rows |
|---|---|---|
| `BenchmarkFailback`, versioned: apply; the leader's work, µs | 12.1; 9.6 | 5.5; 16.1 |
| Unversioned | 5.2; 3.8 | 2.5; 5.9 |
| Versioned drain, s | 8.7, 8.6, 9.2 | 8.9, 8.1, 8.1 |
| Deletes durable, s | 3.3, 3.0, 3.4 | 3.5, 3.0, 3.1 |
| Write p99, ms | 79, 71, 73 | 76, 72, 76 |
| The receiver's CPU time, s | 71, 66, 71 | 67, 60, 64 |
| of which the apply loops; the leader's work, in one profile | 22.8; 7.8 | 12.5; 13.5 |
| Offers that were repeated | | 8% |
| Unversioned drain, s | 3.4, 3.0 | 26.3, one run, not explained |

**The prototype is faster for versions:** it nearly halves the apply loops' time, saves 9% of the receiver's CPU time, and shortens the median drain by 7%. It still evaluated each offer first, which was 3.0 s of the leader's 13.5.
So the earlier claim, that such entries would remove most of the cost, holds for the apply loop and not for the drain, which the governor paces by users' latency.

It is not kept, because it is not correct yet. Its hash omits overtaking edits, ceilings, purges and the stable version. It bypasses feeds, change recorders, content watches and the invariant checks, and no history was checked with it.
Each of those is a second description of what a merge reads and does, and a mistake there is a wrong answer. The design may gain more where one shard has a node's whole backlog, so that its apply loop is the limit.
But the units that conflict should be those of the hottest keys, which decide the last shard there. Neither was measured.

## What gained nothing

| Attempt | Result |
|---|---|
| Fewer allocations: the rows before a merge by pointer, one buffer for row keys, reused offers of a unit | Apply 11.8, 8.7, 9.9 µs against 11.8, 8.2, 10.1 |
| A flush shortens its pauses four times as early | Fewer late flushes, but drains of 8.9, 7.6, 5.9 s against 8.8, 7.3, 8.4, under steal |
| A flush within 400 ms of the previous one does not pause | 20 to 50% of the steps still saw a late flush |
| Change 5 on the primary too | Deletes took 4.2, 3.8, 4.1 s against 3.1, 3.2, 3.0. Probably the units offer the primary's own self-copies back with their key edits |

The first guess was that the apply loop's CPU time explained the revocations. The timeline of batches showed the wait for packs.

## After, and what stands in the way

With all changes and the other work on the index and the governor, on the busy machine:

| | Unversioned | Versioned |
|---|---|---|
| Drain, s | 3.4, 3.0 | 8.7, 8.6, 9.2 |
| Deletes durable, s | 1.0, 1.0 | 3.3, 3.0, 3.4 |
| Write p99, ms | 29, 23 | 79, 71, 73 |
| The three passes of the last run: half and 90% answered, s | | 2.0, 2.8; 5.4, 6.8; 7.5, 8.5 |
| The receiver in that run: all; applying merges; the leader's work; flushes, core-seconds | | 65.6; 17.1; 7.8; 5.1 |
| The sender: all; merging the new primary's writes; lookups | | 52.7; 14.6; 4.5 |

The machine was quieter during the unversioned runs. A versioned run of an ordinary build just before them drained in 7.2 s, with deletes after 2.5 s and a write p99 of 59 ms. Its check found no violation in 1,797,829 requests and 637,827 versions.

- **The governor now sets the pace.** After the first pass its slowdown is 3 to 7, and the apply loops are under 25% busy. The drain is no shorter than before, although merges cost 40% less.
- **The work.** There are 1.67 times as many offers, and each costs about twice as much to apply. The profile of a merge is flat.
- **The first pass** merged about 65,000 records a second on six shards in the larger run, so 5 s covers about 280,000. It has a record for each delete marker, also beneath a later upload.
- **Highest versions ship twice,** with a unit and with their own entry. The units add 70,000 offers in all.
- **The old primary reads whole histories** for the new primary's key edits, with a seek in every sublevel: 6.9 of its 52.7 core-seconds.

## Tests

`TestMergeOfAnotherObjectLooksUpNoSparseRow`, `TestBatchDecodesEachNodeOfALifetimeIndexOnce`, `TestIteratorOverAGroupSortsNoOtherKeys`, `TestDeleteMarkersBeneathUploadsWaitForNoPack` and `TestStandbyHasOneMergeOfKeyEditsInItsLog`.
Every test replica of package shard also compares its filter with its rows when the test ends.
