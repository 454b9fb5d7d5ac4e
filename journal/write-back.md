# A write-back cache in front of Pebble

## Problem

In a system-wide profile of a drain, the appliers took 4 of 32 cores, 16 µs an apply before flushes and compactions: Pebble's skiplist for 3 to 4 Sets a
write, Gets through the memtables and level 0, the indexed batch, and page faults in fresh memtables. The sender paid a random Get and a read for each
dirty entry. A restarting node spent about 2 core-seconds on its log. The key filter had a fixed size, was rebuilt by a scan at every start, and turned
itself off at about 5 million rows.

[row-store.md](row-store.md) had bounded the gain of our own memtable at 5 µs. Its benchmark ran alone, with warm caches, and was wrong by a factor of two.

The roofline is cache misses. A write touches about eight cold lines on its way in and five in the flush, at 100 to 200 ns each, and decoding and
encoding take about 1 µs. That is about 3 µs before compaction. The goals were 4 µs an apply and 3 µs a shipped object. **Both were missed.**

## Method

`BenchmarkApply` and `BenchmarkReadBacklog` in `internal/shard` run the state machine on a real store: 6 shards, 750,000 records, the failback
benchmark's mix at 25,000 changes a second, `GOMAXPROCS=2`. Figures are µs of the whole process's CPU per change, background work included. The machine
had a load average of 20 to 45 throughout, so only figures within one row group, which ran at the same time, are comparable. One setting differed by up
to 30% between groups. Each figure is the mean of one to three processes in one run.

## Applying

| Change (each includes those above it in its group) | Follower, batches of 40 |
|---|---|
| Start (464780e) | 19.7 |
| Hash memtables, flushed by ingestion; a stored key filter; three flushed memtables kept as a cache | 12.4 |
| Queues in pages of 16 entries | 11.3 |
| | |
| The same | 11.4 |
| A row cache that flushes fill, in place of the kept memtables | 12.2 |
| Row-oriented blocks (not kept) | 10.5 |
| | |
| Start, with the hot keys preloaded last | 19.0 |
| The row cache, keys stored apart from their versions, prefetches in the flush | 7.0 |
| Reusing the decoded command and the loaded record | 7.5 |

- The row cache showed no gain at first, because the benchmark preloaded the hot keys first and the cache had evicted them. The failback benchmark
  loads them last, and so does this one now. That flatters the cache against a node whose hot keys are older than its last 500,000 flushed rows. The cache, the
  separate keys and the prefetches were then measured only together. Pebble's Get fell from 18% of the profile to about 2%.
- Reusing the command made no measurable difference. It stays because it allocates less, which costs more in a node than in this benchmark.
- Pebble's writer of row-oriented blocks pools channels across goroutines, which `testing/synctest` forbids. We did not want to ship a format that the simulation cannot run.

With few reads left, compactions were 20 to 25% of the profile and context switches as much. The writer of columnar blocks hands each block to another goroutine.

| Change (cumulative) | Leader, batches of 4 | Merges of 100 | Sender |
|---|---|---|---|
| 4 KiB blocks, level 0 compacted after 8 flushes | 11.8 | 8.5 | 9.5 |
| 16 KiB blocks | 11.1 | 7.9 | 8.5 |
| After 16 flushes (kept) | 9.1 | 6.9 | 9.5 |
| The kept row with 32 KiB blocks | 9.0 | 6.8 | 9.3 |
| The kept row, yielding instead of sleeping between writes | 8.5 | 6.0 | |

The sleeps stay at that price: a goroutine that only yields is run again before the runtime polls the network. Their effect on a node's latency was not measured.
Finishing an sstable's Bloom filter still holds a processor for some milliseconds, inside Pebble.

Side by side, the start and the kept settings took 21.0 and 9.9 µs on a leader, 18.3 and 6.0 on a follower, 13.2 and 5.0 for merges, and 19.6 and 10.9 on the sender.

A leader costs more because every batch rewrites the state, the applied index and the last page of the dirty list. Those versions never reach Pebble,
but they fill the memtable, so it is flushed about twice as often per change.

We also drafted an LSM tree of our own, with a hash index in each sstable, and dropped it before it ran: the file format, compaction and recovery are
what a maintained library is for.

## Shipping

| After a restart, with 1 KiB bodies | µs an object |
|---|---|
| 128 entries at a time: one iterator, sorted keys, joined reads of bodies | 15.5 |
| 16,384 entries at a time (kept) | 9.6 |
| The same with `SeekGE`, which skips Pebble's Bloom filters | 8.9 |

A Get and a read for each entry took 17 to 20 µs in other runs. `SeekGE` loads a block of every level for each key, so we expect it to lose when the keys are sparse, and left it out.
What remains is about 4 µs in Pebble, 2 in decoding, and 1 each in the dirty list and the bodies. With a warm row cache an object took 6.0 µs.

## Restart

A node was killed under closed-loop uploads of 1 KiB and started alone. In its first 2.5 s it used 1.6, 1.7 and 2.1 core-seconds before, and 0.26, 0.26, 0.31 and
0.54 after. Recovery now reads the log through a window of 256 KiB instead of loading whole segments, at most one flush's worth of changes is normally applied
again, and the key filter is loaded instead of rebuilt. These were measured only together. Two later changes were not timed: the row cache is allocated
as it fills, because its 96 MiB postponed the first garbage collection and made every allocation fault, and log compaction no longer scans every row right after a start.

## Growth

| Follower | 750,000 records | 7.5 million | Ratio |
|---|---|---|---|
| Start, 1.4 million changes | | 21.9 | |
| 4 KiB blocks and 8 flushes, 1.4 million changes | 9.0 | 10.5 | 1.2 |
| Kept settings, 1.4 million changes | 7.9 | 18.9 | 2.4 |
| Kept settings, 3.4 million changes | 11.4 | 14.5 | 1.3 |

A run of 600,000 changes cost 19.6 µs at the larger size. We suspect that these windows are short against a large compaction or the rebuild of six filters, but did
not isolate either, so the ratio is uncertain, and the kept settings may suit a large index less than the earlier ones.

Peak memory at 7.5 million records was 514 to 518 MiB with Go's soft limit at 416 MiB, and 497 MiB at 384 MiB, which is now a node's limit. Most of the index's
memory moved from Pebble's allocator to the Go heap, where it also raises the collector's target: at 750,000 records the peak rose from about 280 to 390 MiB.

`index_memory_bytes` at 16 MiB, 192 MiB and 1 GiB gave 24.5, 7.9 and 6.9 µs, and peaks of 87, 433 and 555 MiB.

## Correctness

`TestStoreMatchesModel` compares the store with maps through batches, aborts, renames, snapshots and power losses. It caught three of four planted defects;
the fourth, a flush that skips a filter under construction, needed a change to the filter's own test.

It also found that a power loss can keep Pebble's manifest marker and lose the manifest that it names, because Pebble 2.1.7 syncs the directory only after creating both.
We now sync the directory in between.

## Pacing flushes and compactions

Nodes with equal load flush and compact at the same time. With a pause of 0.5 ms, those waves took up to 4 cores, and coincided with the worst
seconds of a drain. The pause now starts at 4 ms for a flush and 16 ms for a compaction, and halves as work accumulates. Its gain was not timed alone.

The first run then took 22.8 s to restart. Pebble creates an empty log even when its log is disabled, flushes it at the next start, and waits in
`Open` for the compaction that this flush triggers. Every restart had been paying for that compaction, and the slower pace made it visible. The store
now deletes those files first (`TestOpenDoesNotWaitForCompaction`).

## Measured again, against plain Pebble batches

Commit d22e93e has `storage/plainbatch`: the same API on Pebble's memtables and indexed batches, with the same memory, block sizes and compression. To repeat the
comparison, import it as `writeback` in `rowstore`. The four processes of each run were side by side on one saturated machine, at 25,000 offered changes a second.

| `BenchmarkApply` | Records | µs of CPU a change: write-back | Plain | p99 of a batch, ms: write-back | Plain |
|---|---|---|---|---|---|
| Merges of 100, three runs | 750,000 | 13.2, 12.6, 12.4 | 35.6, 35.9, 34.9 | 7.8, 10, 11 | 16, 26, 25 |
| | 60 million | 22.8, 21.1, 20.1 | 83.1, 63.8, 68.9 | 11, 18, 16 | 75, 48, 42 |
| Leader, batches of 4, one short run | 750,000 | 18.3 | 36.8 | 0.44 | 0.76 |
| | 60 million | 13.7 | 59.6 | 0.41 | 1.19 |

**The package stays.** Plain batches cost 2 to 4 times the CPU and at least 1.7 times the p99. They win on opening the large store, 0.07 s against 1.0, and
took 170 MiB less memory in its merges. The leader's run is too short to compare the two sizes. Plain batches with only the key filter were not measured again, and neither were separate machines.
