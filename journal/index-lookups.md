# Lookups that bypass Pebble's iterators

## Problem

In a profile of a failback, a lookup that reached Pebble took 40 to 60 µs. The restarted old primary makes many, because its row cache is empty. It had about
500,000 records in 15 sstables of level 0. Pebble opened an iterator on each, fetched each Bloom filter through the block cache, and allocated and cached
a block of 16 KiB for one row. Only flushes filled the row cache, so a hot key that was only read paid every time, and a leader paid twice for each offer.

The roofline is one filter probe per sstable and one small read from the page cache, about 5 µs. The goal was half the cost. **A lookup fell by a little over a third.**

## Method

`BenchmarkRestart` reopens such a store and merges a primary's writes into it. `BenchmarkGetOldRecord` reads uniformly drawn old records. Both overwrite the processor's
private caches before each batch. Figures are µs of the whole process's CPU. The load average was 60 to 180 on 32 cores, so only the rows of one group, which ran
side by side, compare. A single run varies by 15% or more.

## Lookups

| Change, one run each | Restart, batches of 4 | Of 75 | Old record |
|---|---|---|---|
| Pebble's Get, and one iterator per batch | 30.0 | 18.3 | 43.2 |
| Our own readers of Pebble's sstables, with the filters in memory (kept) | 23.1 | 14.3 | 35.0 |
| | | | |
| Lookups also fill the row cache (kept) | 23.6 | 15.8 | 40.1 |
| The same with blocks of 8 KiB | 18.8 | 14.6 | 35.5 |
| With blocks of 4 KiB | 24.2 | 18.7 | 39.7 |
| | | | |
| Pebble's Get again | 34.4 | 25.4 | 53.1 |
| Both kept changes, and 15 lookups in 16 read into a reused buffer (kept) | 21.2 | 19.7 | 35.9 |
| The same with blocks of 4 KiB | 20.9 | 18.4 | 28.0 |
| With 16 KiB, and small key filters grow 16 times instead of 3 (kept) | 21.4 | 15.8 | 35.7 |

Filling the row cache and the reused buffer were not timed alone. Allocating and caching the block had been a fifth of a lookup's profile, and the
rebuilds of key filters a sixth of the restart's.

Smaller blocks were not kept. A store of 60 million records with data and index blocks of 8 KiB was 9% larger, and a run spent 8.1 s in sstables against 7.7.
That store had more compactions pending, so the comparison is weak. Index blocks of 4 KiB in place of 64 took the same time to read, 1.6 s against 1.5.
An old record then cost 40 µs instead of 51, but the rewrite had also merged all levels into one.

A set of open sstables stays correct until the next flush, because compactions change no row. Keeping Pebble's iterators open instead was not built: they still
probe through the block cache, and read every sstable that has the key. Nor was loading level 0 into the row cache at a start.

At 60 million records, what remains is 20 µs to read and decompress the data block, about 10 for index blocks, and 9 for the filters and bounds of the sstables.

## Compactions

With those changes, a merged change cost 10.4 µs in a small store and 17.6 at 60 million records. Lookups were 1.1 and 1.4 of that, so our guess that they
were the difference was wrong: most of it was compactions.

| Setting, one run each | Small store | 60 million |
|---|---|---|
| 1.9 million changes: level 0 compacted after 16 flushes | 13.0 | 16.4 |
| After 32 (kept) | 10.8 | 12.8 |
| After 16, into a base level of 32 MiB instead of 256 | 12.9 | 13.8 |
| Of 1 GiB | | 17.4 |
| After 16, with blocks of 32 KiB below level 0 | | 16.7 |
| | | |
| 3.8 million changes: after 16 flushes | 13.0 | 17.8 |
| After 32 (kept) | 11.7 | 15.2 |
| After 16, with a pause that halves every 8 sublevels instead of every one | 12.4 | 15.7 |
| Every 4 | | 16.6 |

Much of the small base level's gain was postponed work: over 3.8 million changes it took 18.2 µs, against 16.7 for the kept setting.

Listings pay for the sublevels. In a small store, 16 more flushes took an empty listing from 6 to 9 µs to 11.5, and the mean from 16 to 29, though they also doubled the records.

## Result

| Three runs side by side | Before | After |
|---|---|---|
| Restart, batches of 4 | 22.8, 24.0, 24.1 | 11.4, 16.0, 16.6 |
| Restart, batches of 75 | 17.4, 17.9, 19.0 | 8.2, 10.3, 11.6 |
| Old record, of 60 million | 87, 93, 108 | 58, 59, 63 |
| Merged change, 750,000 records | 11.0, 11.5, 12.2 | 7.8, 8.5, 9.2 |
| Merged change, 60 million | 16.7, 17.8, 19.8 | 9.6, 10.2, 10.7 |

| One run | Before | After |
|---|---|---|
| 23% of the changes to old objects, 750,000 records | 16.9 | 12.1 |
| The same, 60 million | 32.7 | 22.2 |
| Merged change, 60 million, page cache evicted ten times a second (not side by side) | 33.4 | 20.6 |
| The sender after a restart, per object | 10.8 | 9.6 |

The goal for a large store is 1.3 times the cost of a small one. It is 1.2 over a million changes, which include hardly any compaction, and 1.3 over 3.8 million, in which the
small store grows to several times its size. **It is missed with changes to old objects (1.8) and without the page cache (2.4).** The large store had no compactions
pending at the start. Eviction stands in for a memory limit, which was not tried.
