# Merging the units of edited keys

## Problem

After [the first work on versioned drains](versioned-drain.md), one took about four times as long as an unversioned one. The suspects were the iterators for key edits and the second evaluation of each offer.

A trace of each merge's CPU time, in a drain of 200,000 changes on seven cores, showed this:

| Merges | Offers | CPU time per replica | Median and p99 of a batch |
|---|---|---|---|
| The drain, on the new primary | 185,000 | 2.4 s | 1.2 and 6.6 ms |
| Pulls | 7,800 | 0.2 s | |
| The new primary's writes, on the old one | 20,600 | 1.3 s | 1.2 and 17 ms |

The drain's offers take 0.4 s of each shard's applier, so its budget does not bind. The scheduler slowed the receiver by a factor of 7 to 17 in the first three seconds, and of about 3 afterwards.
The six nodes and their users' requests kept about three quarters of the cores busy, so every stage's CPU time counts. A first guess, that repeated pulls of hot keys add 58,000 offers, was wrong: the counter included the preload.

The backlog itself has no key edit. The new primary's users write one or two for each hot key, until their first upload or delete of it.

## Changes

`BenchmarkFailback` runs the state machine's share of such a failback without Raft or a network. Its work is deterministic, and it prints the sum of both clusters' digests, which no change below altered.

The table has thread CPU time in µs per record with `-backlog 300000`, as the median and range of five runs. All builds ran at the same time on an overloaded machine, so differences under 10% are noise.
"Apply" runs on each replica, "evaluate" on the receiver's leader, and "read" on the sender's. "Read" omits the lookups in the background. "Return" is the new primary's writes.

| Change (cumulative) | Drain: apply | Evaluate | Read | Return: apply | Evaluate | Read |
|---|---|---|---|---|---|---|
| Before | 13.5 (11.6 to 14.7) | 9.5 | 11.6 | 75 | 36 | 23 |
| 1. An index of key edits | 13.3 (11.2 to 13.8) | 9.7 | 11.9 | 66 | 34 | 15 |
| 2. The summary's gap | 12.0 (10.6 to 12.7) | 8.7 | 11.0 | 56 | 25 | 14 |
| 3. No history for hidden changes | 11.2 (9.8 to 12.1) | 8.9 | 10.7 | 53 | 25 | 14 |
| 4. One evaluation per replica | 10.5 (9.4 to 11.2) | 8.4 | 11.3 | 57 | 24 | 14 |
| 5. Cheaper comparisons and keys | 9.2 (8.0 to 10.3) | 7.6 | 11.3 | 58 | 26 | 15 |
| 6. No scan beneath the merged current version | 9.5 (9.1 to 10.2) | 7.2 | 11.7 | 61 | 25 | 15 |
| Unversioned, after all | 4.7 (3.4 to 6.2) | 3.7 | 2.7 | 5.4 | 5.9 | 4.2 |

1. A row lists up to 16 key edits of an object. It is not part of the summary, which every versioned write rewrites and which an object with only a null version lacks.
   **It gained nothing in the drain.** The iterators over versions remained, and the first iterator after a write is the one that sorts the memtable's new keys.
2. A key edit's target is the highest version beneath the new epoch's uploads. The summary of a key with over four rows stores an interval without rows there, so a point lookup finds the target.
   A reader of versions opens its iterator only when the summary cannot name the next row.
3. Later units of a hot key add versions beneath a stored one that precedes every key edit. They change no target, so only they are settled. A settlement also decodes the pending offers once instead of three times.
4. A unit of distinct visible versions stores the results of its plan. An offer that a key edit may reach is still evaluated again, because an earlier offer can hide it.
5. `Version.Compare` and `Key.GetObjectKey` have shorter paths, and a version's key needs fewer allocations.
6. A plan looks for the highest unoffered version only if it can be current, or if a key edit may wait for a body. This removed 7% of the apply profile, which the timings do not resolve.

A replay also reads the summaries of versioned writes concurrently, as it does records. That was not timed.

A temporary build compared change 3 with the full settlement and change 4 with a second evaluation, each time that they ran. They agreed in 2,861 and 57,613 cases, from random histories, the key search and the seeded simulation.

## What gained nothing

| Attempt | Result |
|---|---|
| A batch's iterator reads sstables directly, as a snapshot's does | Return apply 38 and 41 µs, against 39 and 36 |
| The sender prefetches a unit's due rows before it reads them again | Read 11.7 µs against 11.3, in one run each |

## Result on running processes

`bench failback --versioned --nodes 3 --shards 6 --backlog 200000 --rate 1000`, three alternating runs at the lowest priority on seven cores of an overloaded machine. No run had a violation.

| | Drain, s | Sender, µs per change | Receiver, µs per change |
|---|---|---|---|
| Versioned, before | 20.8, 10.8, 10.9 | 118, 92, 98 | 52, 63, 69 |
| Versioned, after | 9.4, 7.8, 12.9 | 80, 89, 99 | 65, 61, 61 |
| Unversioned | 2.8, 5.6, 12.1 | 24, 29, 42 | 19, 16, 2 |

**These runs do not show a shorter drain**: the unversioned ones alone differ by a factor of four, and the receiver's figure subtracts a noisy baseline.
In one more traced run, which took 22 s, the drain's merges took 1.9 s per replica instead of 2.4, and the p99 of a batch was 4.3 ms instead of 6.6.

## What remains

**The goal of 1.3 times the unversioned cost per record is missed: applying takes 2.0 times as long, down from 2.9.** In the profile, records that are their whole unit take 40% of a merge, and the units' writes 21%.
Their plans take 17% and their settlements 16%. Even without those two, a record would cost at least 1.4 times as much, for its summary, its longer key and the lookup of its sentinel.

| Where | Cost | Possible change |
|---|---|---|
| The old primary merges a key edit | 60 µs per record on each replica, half of it for the key's whole unstable history | Keep the highest version with grants in the summary, and read only the target if none lies beneath it |
| The sender reads the due rows of a unit again, at the unit's moment | Over a third of "read" | Skip that if no row of the object has changed since the lookup |
| The sender looks up a summary with each record, in both early passes | 40% of the background lookups | Select the first pass by its entries |
| A key's first unit reads past its own versions to the previous target | Up to half of the settlements' time | Keep the summary from before the unit |

[The drains on separate machines](versioned-cold-drain.md) continue from here, and remove most of the last three rows.
