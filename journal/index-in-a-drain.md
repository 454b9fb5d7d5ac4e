# The storage layer's share of a drain

## Problem

The default failback is [limited by one machine's processors and disk](one-machine-limits.md). The goal was to halve the storage layer's part. **Its processor time fell by about a quarter, and the index's bytes by over 40%.**

A system-wide profile of an 18 s drain at 6ab1b468, in core-seconds:

| | Old primary | New primary |
|---|---|---|
| All work | 159 | 295 |
| Within the storage layer | 73 | 69 |
| Lookups in sstables | 33 | Under 1 |
| Flushes | 6 | 24 |
| The log's writes and syncs | 6 | 13 |

On this virtual machine a load that misses the cache takes 340 ns, and one of many independent loads 33 to 55. A random lookup read, decrypted and verified 16 KiB for one row.

## Method

The scaled run is `GOMAXPROCS=6 epochstore bench failback --nodes 4 --backlog 800000 --rate 6000 --baseline 3s`, in tmpfs and without the final reads. Each node has the backlog that it has at full size.
The figures are core-seconds from `perf`, from the restart to the end of the drain. Other work shared the machine, and moved unchanged functions by 10%. The microbenchmarks now encrypt their store, and ran side by side.

## Result

6ab1b468, against the same commit with these changes. The runs alternated, except for the last two of the new build.

| | Before | After |
|---|---|---|
| Storage layer, old primary | 10.0, 9.7, 9.6 | 7.4, 6.7, 7.1, 6.2 |
| Storage layer, new primary | 9.1, 9.5, 8.7 | 7.8, 6.8, 7.3, 7.1 |
| The whole old primary | 22.5, 22.1, 20.9 | 18.0, 16.7, 17.2, 15.8 |
| Reading the dirty list and its records | 4.6, 4.5, 4.5 | 2.5, 2.3, 2.4, 2.3 |
| Drain, s | 3.4, 2.9, 3.0 | 2.7, 2.2, 2.5, 2.9 |
| Sstables of one node of each cluster, MB, first pair | 212, 120 | 116, 69 |

One more run of the new build ended at its timeout of 118 s without output. It coincided with a load average of 430, from tests that were started by mistake.

## Changes

Each figure is from one scaled run before and one after, unless it names a microbenchmark, which has two processes.

| Change | Its own effect |
|---|---|
| One hash for the filters of all sstables, with prefetched lines. A batch sorts blocks instead of keys | `BenchmarkReadBacklog`: 10.6, 11.5 to 9.8, 9.9 µs. None in `BenchmarkRestart`. Locating blocks: 1.56 to 0.81 |
| Level 0 has blocks of 4 KiB, and adjacent blocks are read together | `BenchmarkRestart/75`: 15.5, 15.7 to 14.0, 14.4 µs. Reading blocks: 2.09 to 1.22 |
| Lookups in memory, writes and flushes prefetch their cache lines | `BenchmarkApply/merge`: 9.1, 9.5 to 8.7, 9.0 µs. Building sstables: 3.3 to 2.4 and 2.8 |
| Only keys that pass the key filter prefetch the row cache | `Batch.Get`: 2.5 to 1.7. It had been 2.2 without any prefetch |
| The dirty list's pages are looked up together and decoded in place | 0.83 to 0.54 |
| A rewrite decodes one entry of a page | 0.39 to 0.21 |
| The prefetch of a batch of writes decodes only their keys | 1.1 to 0.3 µs a write |
| A block index is searched without rebuilding separators | 0.30 and 0.57 to 0.21 |
| The filter for pulls reads its pages in batches, and leaves them in the row cache | 0.40 to 0.39: nothing that one run shows |
| Level 0 is compressed | 46% fewer bytes. Building sstables rose from 3.0 to 3.5, and writing them fell from 0.8 to 0.4 |
| A scan skips Pebble if no sstable has its first byte | Pebble's seeks: 0.16 to 0.04 |
| Hash tables are written before they are read, which saves a second page fault | Those faults: 1.2 to 0.9 |
| An sstable's layout is decoded once | None in the time to open a store |
| [One extent for a segment](log-extents.md) | About a tenth of a commit's processor time |

Two causes showed only at full size. Their gain is what they had cost there, and was not measured again:

| Work that now follows the drain | Core-seconds | Cause |
|---|---|---|
| Collecting tombstones | 4.7, in the last 3 s of 18 | A returning shard started its deferral of 10 s at the restart, before it had logged the new epoch |
| Measuring the live bytes of the log's segments | 26 on the old primary and 4 on the new one, in a drain of 45 s | A cycle looks up every body in the log. On the old primary it began after 30 s, probably with the first checkpoint. It still runs when space is short |

**The prefetches of cache lines were removed afterwards.** They needed assembly, and the system is written in Go. They are commits ed7183a8 and 3376eb69, and part of 2af41eb6.
By the rows above they had saved about 1.2 of a scaled run's 14 core-seconds in this layer. The tables of this entry include them.

## A large index

Side by side, in µs of CPU time for each change or record. T9 itself was not run.

| Microbenchmark | Records | Before | After |
|---|---|---|---|
| `BenchmarkApply/archive`, 2.4 million changes to copies of one store | 7.5 million | 33.4, 33.2 | 26.7, 25.6 |
| The same, 360,000 changes directly after the store was filled | 7.5 million | 22.3, 22.5 | 14.5, **33.9** |
| The same on a disk with `-uncached`, 72,000 changes | 2 million | 24.6, 22.1, 20.6 | 22.0, 19.5, 17.8 |
| The p99 of a batch in those runs, ms, beside a CI run | | 86, 94, 84 | 91, 85, **102** |
| `BenchmarkGetOldRecord` | 7.5 million | 123, 131 | 62, 89 |
| `BenchmarkListAlbum` | 750,000 | 25.6, 26.4 | 21.3, 24.6 |
| `BenchmarkScanRecords` | 750,000 | 1.5, 2.2 | 1.7, 1.7 |

The 33.9 probably includes a compaction that the filling had left; the first row is long enough to include such work in both. Level 0 has four times as many blocks to index, so opening two small stores
took 60 and 74 ms of CPU time in one series, against 25 and 37. One series compared an unencrypted store with an encrypted one by mistake, and is omitted.

## What failed

- **Huge pages.** They cut a miss from 350 to between 180 and 280 ns, but their first touch took 3 s a GB against 0.3.
- **Blocks of 2 KiB** were no faster than 4 KiB, and 3% larger.
- **Prefetching the row cache for every key** made `Batch.Get` slower than no prefetch. Most keys do not exist, and the profile showed the time in the prefetch itself, probably for its page walk.
- **Skipping all fields of a write** with `msgp.Skip` took 1.0 µs against 1.5 for decoding it.
- **Joining the reads of bodies** across gaps of 2 KiB instead of 8 changed nothing: 1.13 against 1.19.

| Not built | Reason |
|---|---|
| An index of each row's offset in level 0 | 14 to 20 bytes a row in memory, and a hash would have to stand for the key, which a columnar block stores apart from its value |
| Keeping a drain's rows in memtables until it ends | By estimate 180 MB a node here, and more for any larger backlog. A crash would replay all of it |
| AES-CTR in assembly with VAES | By estimate 10 of 454 core-seconds, for a cipher of our own |
| Scanning only the end of the newest segment at a start | By estimate 0.5 core-seconds, in the code that decides what is durable |

## What stands in the way

What remains is spread over the log's commits, flushes and lookups. A flush costs about 2 µs a row. Each of three replicas reads the old rows of the catch-up by itself, since a hint cannot carry a body's location in the log.
The first touch of memory took 37 core-seconds of the full-size profile, in the heap and the page cache. It follows the growth of the heap and the bytes written, not any one function.

## Tests

The trees of `writeSalvageSource` now have incompressible values. With runs of one character, three compressed trees shared the page that `TestDamagedBlockCostsOnlyItsTrees` makes unreadable. Its assertion is unchanged.

These changes altered the schedule of `TestBodiesOfAbandonedPacksShipInOrder`, which then failed. It also failed without them, under one of five schedules: the final pass's plain bodies could overtake corrections that awaited a pack.
They now wait, and it passes under eight.
