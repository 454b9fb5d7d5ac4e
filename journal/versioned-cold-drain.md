# Versioned and cold drains on separate machines

## Problem

After [the index of key edits](key-edit-index.md), no versioned or cold drain had a valid timing. The goal is 1.3 times the small store's drain. **It is missed: a cold store takes 1.4 to 1.8 times as long.**
A versioned bucket takes 2.0 to 2.8 times as long as an unversioned one, down from 3 to 5, for 1.5 to 1.8 times the records.

## Separate machines

The question was which cluster limits these drains when each node has its own disk and cores. 2 x 5 machines, 40 ms, 1,500,000 changes of 4 KiB, 7,500 writes a second, one run each on one set of machines.
The senders' page cache was dropped in every run. The build had change 1 below and no encryption.

| Store | Drain, s | Apply stage of users' writes, p99 in ms |
|---|---|---|
| Versioned, small | 17.6 | 33 |
| Versioned, 50 million old objects (30 million a node) | 24.7 | 130 |
| Unversioned, 50 million | 13.8 | 33 |

The small unversioned store was not run on these machines. No history was checked, so the gates were not evaluated: the versioned check listed each of 1.3 million keys alone, had not ended after 3.5 minutes,
and the other runs were then stopped after their drains. `verify --quick` agreed on both large stores. The large versioned run was short of disk space and evicted held copies. Its nodes took at most 1,070 MB.
A shortcut then made the check [weaker](bug-open10-06.md), until its listings were made faster.

The receivers were the limit, with a slowdown of 3 to 16:

- About a quarter of the versioned apply loop's time was seeks of iterators. The filter of directories cannot tell two objects apart, so a seek reads a block of every sublevel.
- Hints were read before a merge waited for admission. A flush in between makes every replica ignore them, and read the rows inside its apply loop.
- In the unversioned run, 54 goroutines were inside `readahead` at one moment. Each pack releases dozens of batches, whose reads nothing limited, and the p99 of the log's syncs rose from 4 to 33 ms.

## Changes

`BenchmarkFailback -backlog 400000`, thread CPU µs per record of the drain, as the median and range of three runs side by side on a busy machine. "Read" omits the lookups in the background.

| Change (cumulative) | Read | Evaluate | Apply | Offers per record |
|---|---|---|---|---|
| Before | 15.1 (14.3 to 15.8) | 9.3 | 10.8 (10.3 to 11.4) | 1.14 |
| 1. The sender reads each row from the disk once | 8.1 (7.4 to 9.0) | 9.4 | 11.2 (10.1 to 12.4) | 1.11 |
| 2. Shorter units, and fewer iterators | 7.0 (7.0 to 8.2) | 7.8 | 9.0 (9.0 to 10.5) | 1.06 |

1. The first pass skips the entry of a small version without reading its row. A lookup leaves versions in the row cache for their unit, and reads a hot key's summary once instead of once per version.
   The unit of a hot key finds its head by a point lookup. A batch of lookups probes one sstable's filter for all keys before the next. With `-backlog 800000`, the background lookups fell from 13.1 to 10.7 s and the units from 10.5 to 2.9 s. The parts were not timed alone.
2. A unit also ends at its head if the key has up to four rows. It used to add the lower ones without their bodies, for which every replica planned the unit and computed a ceiling.
   A settlement finds the previous target from the summary before the unit. A user's edit stops reading versions at the first that the drain has not added.
3. Hints are read after the admission, and each shard prefetches for one elastic batch at a time. The benchmark has neither. They were not timed on separate machines, and one machine shows no shorter drain (below).

## Result on one machine

`bench failback --nodes 3 --shards 6 --backlog 300000 --rate 1000 --link-delay 40ms` on seven cores of a busy machine, alternating within each group. Every run passed the checker, and those with old objects `verify`. All miss the latency gates.

| Data in | Store | Drain, s | Write p99 during it, ms | Senders' CPU, s |
|---|---|---|---|---|
| Memory | Versioned, before | 12.9, 16.6, 10.4 | 97, 116, 114 | 25.8, 24.4, 27.6 |
| | Versioned | 8.3, 9.3, 7.7 | 99, 110, 100 | 20.7, 19.6, 20.9 |
| | Unversioned | 4.1, 3.3, 3.5 | 41, 36, 48 | 9.3, 7.6, 7.6 |
| One disk | Unversioned, small | 4.4, 3.7 | 44, 50 | 8.8, 8.8 |
| | 5 million old objects, before | 6.9 | 148 | 14.5 |
| | 5 million | 6.7, 6.8 | 108, 92 | 12.5, 13.4 |
| One disk | Versioned, small | 10.3, 9.5 | 84, 108 | 21.9, 22.8 |
| | 5 million | 14.9, 14.0 | 155, 135 | 31.2, 35.1 |

Only the runs with old objects evict the senders' files. Their restarts took 0.4 to 2.1 s longer, and that is part of the drain.

## What gained nothing

| Attempt | Result |
|---|---|
| Blocks of 8 or 4 KiB below level 0, in place of 16 | `BenchmarkApply/archive -uncached` with 3 million records: 19.8, 23.0, 26.1 and 19.3, 23.8, 26.4 µs a record, against 20.7, 23.4, 27.6 |
| The old primary settles a key edit without an ACL from its target alone | 47.8, 46.2, 51.5 µs a record, against 55.1, 52.6, 49.7. Edits of the ACL still read the whole history. Too little for one more rule about grants |

## What remains

The receiver's profile is flat: plans, stores and settlements each take a fifth to a third of a unit's merge, and seeks 3% of the apply loop in a small store. A record still costs about twice an unversioned one, on each of three replicas.
Only a log entry that carries the leader's resulting rows would remove most of that. In a cold store, a user's write to an old object is read by all three replicas, and so is the new primary's write on the old one, which gets no hints.
A filter of object names in each sstable of level 0 would remove most of the remaining seeks, including those of the old primary's 50 µs for each of the new primary's writes.
