# Draining the hot keys of a versioned bucket

## Problem

[Version summaries](version-summaries.md) made a key with one change cheap, and we expected that to settle the drain. The first run of `bench failback --versioned` said otherwise:
56 s against 3.9 s unversioned. Microbenchmarks had used one version per key, and no user had edited a key meanwhile.

Under Zipf traffic a third of the backlog's records belong to keys with several versions. Each of them put its key's 32 highest versions into its batch, and users' edits
had left most of those keys with key edits on the new primary, which every offer then scanned with three or four iterators. A batch took tens of milliseconds to merge, so the scheduler slowed the drain.

The floor is the number of records. An unversioned backlog coalesces 200,000 changes into 114,000 records, and a versioned one has 165,000.

## Steps

`bench failback --versioned --nodes 3 --shards 6 --backlog 200000 --rate 1000` on seven cores of a busy machine, one run each. CPU time is that of a cluster's three nodes per change.
The receiver's excludes the users' baseline. The sender's includes its restart and the merges of the new primary's writes. Runs of one build differ by up to 60% in duration and 30% in CPU time.

| Change (cumulative) | Drain, s | Sender, µs | Receiver, µs |
|---|---|---|---|
| Version summaries only | 56.0 | 313 | 356 |
| The early passes group a key's versions, highest first; a unit scans its key edits once | 25.1 | 175 | 106 |
| A unit ends at a highest version that carries its body; up to four versions are read without an iterator | 19.1 | 120 | 123 |
| It also ends there if the peer has copied the key onto itself | 14.2 | 99 | 94 |
| The scheduler's new governor and the packed route, which are not part of this work (three runs) | 9.4 to 15.6 | 84 to 116 | 71 to 82 |
| Unversioned, before and after those two | 3.9, 3.1 | 27, 30 | 24, 18 |

A unit may end anywhere, because the receiver asks for lower versions when it needs them. So the shorter unit changes no rule. The fourth row removed about 2,200 separate shipments:
versions without their bodies had made the due ones beneath them wait. The sender now offers about 1.2 records for each dirty entry, down from about 1.9 after the second row.

The checker first reported 1,092 self-copies with the ETag of another version than the one beneath them. That rule was wrong: as in Amazon S3, an ordinary copy reads its source before it writes.

## What gained nothing

| Attempt, two alternating runs | Result |
|---|---|
| Skipping the plan of a unit whose offers all have their bodies | Receiver 71 and 72 µs, against 71 before |
| Batches of 32 grouped records in place of 128, for shorter merges | 9.3 and 12.1 s, against 8.4 and 10.3 |

A table on the sender of the versions that the peer has answered was not built. Grouping needs no state, and its bodies take the ordinary route.

## Result

Three alternating runs with the same flags. The first of each was on a busier machine. The checker found no violation in any.

| Changes | Bucket | Drain, s | Sender, µs | Receiver, µs |
|---|---|---|---|---|
| 30,000 | Versioned, before the summaries | 13.9, 9.2, 9.5 | 592, 446, 451 | 198, 373, 397 |
| | Versioned | 5.1, 2.2, 2.5 | 314, 167, 202 | 110, 90, 100 |
| | Unversioned | 3.5, 0.7, 0.5 | 93, 54, 51 | 11, 20, 19 |
| 300,000 | Versioned | 21.5, 11.6, 12.5 | 121, 78, 86 | 77, 52, 65 |
| | Unversioned | 3.3, 3.0, 3.2 | 26, 23, 27 | 19, 16, 16 |

At the larger size a record costs the receiver 2.2 to 2.8 times as much as an unversioned one. With real sizes, 8,000 changes took 4.3 s against 1.8, in one run.

## What remains

**The goal of twice the unversioned cost is missed.** No function has more than a sixth of the receiver's profile. Units with several offers take two thirds of its merge time for two fifths of the records: each offer is evaluated
by the leader, and twice by each replica. A key with key edits also needs two or three iterators for each unit.

The drain is not bound by CPU time. In a goroutine dump, the receiver's batches waited for the scheduler, which halves its speed while merges delay users' writes.
The corrections drained at about 8,000 records a second, and the new keys at 40,000.

On the old primary, a quarter of the CPU time merges the new primary's key edits, each of which reads its key's unstable history. [The index of key edits](key-edit-index.md) continues from here.
[hist-08](bug-hist-08.md) and [fix25-03](bug-fix25-03.md) do not limit this workload: a hot key stops writing key edits at its first upload or delete in the new epoch, and no request names `null`.
