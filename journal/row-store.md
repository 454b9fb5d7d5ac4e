# The cost of a row

This is the first design. [write-back.md](write-back.md) replaced its key filter and row cache, and built the memtable that it rejected.

## Problem

Six replicas apply every write, within a budget of 300 µs for the whole system. `BenchmarkApply` in `internal/rowstore` (at commit 464780e) imitates
one replica: a Get and three Sets per write. With Pebble alone it took 33.5 µs of CPU per write over 2 million writes, background
work included. The profile put 39% in Get and 37% in flushes and compactions. A Get of a new key searched each memtable, then
opened an iterator and probed a filter for each level.

## Options

CPU per write over 1 million writes. Each figure is one run on a shared machine, and runs in one row group ran side by side.
Repeats of one setting differed by up to 20%, so only the large differences mean anything.

| Change | µs |
|---|---|
| Start: 26 MiB memtables, 160 MiB cache, L0 threshold 6, no compression | 23.5 |
| Row-oriented blocks instead of columnar ones | 22.9 |
| Fastest compression (the benchmark's values are zeros, which flatters it) | 21.2 |
| 48 MiB memtables | 21.4 |
| 64 MiB memtables, 256 MiB cache | 18.4 |
| | |
| Start, second group | 19.4 |
| L0 threshold 16 | 16.3 |
| L0 threshold 16, 16 KiB blocks | 15.2 |
| L0 threshold 16, 8 MiB memtables | 22.0 |
| | |
| Key filter and row cache, 38 MiB memtables, L0 threshold 6 | 12.5 |
| The same, L0 threshold 16 | 10.0 |

The L0 threshold counts half-sublevels: at 6, every third flush rewrote the whole bottom level.

## Decision

Keep Pebble, compact L0 less often, and answer most Gets before Pebble: a fixed-size Bloom filter over all keys for new keys, and a
ring of rows that were read and then written for hot ones. The filter and the cache were measured only together. Both have a fixed
size, so the gain fades on a node with more than about 8 million rows.

A memtable of our own, a hash table flushed by ingestion, would also have merged the repeated writes of session and state rows. The
profile bounded its further gain at about 5 µs, for which it needed its own ordered, point-in-time iterators. It was built later, and gained more: see [write-back.md](write-back.md).

## Liveness by scanning

Counting live bytes per segment on every write needs the old row of every Set and Delete, which a range deletion does not have, and
a wrong count would delete data. Compaction scans the rows instead, only after the log has grown by a quarter, so the cost per byte
written is constant and the write path pays one atomic load. The one hazard is a batch that moves a body to a key that the scan has
passed. Such batches record the key, and `TestCompactionFindsBodyMovedBehindItsScan` stages that race.

## When to compact

The first rule emptied every segment that was half dead, at 32 MiB/s or more. With 1 KiB bodies a segment is nearly half dead when
it is written, because records and edits are dead weight once applied. In a failback at the one-machine benchmark's size per node (2 x 10 nodes, 2 million
changes), the two nodes that were sampled each copied about 30 MB within seconds of the drain's end, on a disk that was mostly free.
The threshold now follows free space. Its effect on latency was not measured.

The copy rate was at first limited in bytes only. After a preload of 7.5 million 64-byte objects, compaction then took 16 of 32 cores, because each copy costs
about the same index work whatever its size. A body now counts as at least 1 KiB. Server CPU per write fell from 1,233 and 1,275 µs to 867, and the median write
from 34 and 27 ms to 12 (two runs before and one after). The write p99 of the drain that followed stayed high, at 266 ms, and was not explained.
