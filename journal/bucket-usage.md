# Objects and bytes per bucket

## Problem

Listing billions of objects cannot answer how large a bucket is. Counters can, but shards of release 1.0.0 have none, and must get
them while users write.

## Options

| Option | Verdict |
|---|---|
| Scan when a replica opens | A restart would take as long as reading its whole index |
| The leader scans a range and proposes its sum | Wrong if a key in the range changes before the command applies |
| A "counted" flag in each record | Rewrites every row |
| A cursor in the shard's state; each replica scans the next 512 rows when it applies a command | Chosen |

Writes below the cursor update the counters, and those above it are found by the scan. The scan sees the table as it was before its
batch, so a batch keeps its changes above the cursor and adds those that the cursor has passed by its end. The leader names the end of
each range, because replicas divide the log into different batches and would otherwise stop at different rows.

## Cost

A batch reads and writes one row for each bucket that it changes. `BenchmarkApply/leader` with 100,000 records, in alternating runs on an
overloaded 32-core machine, in CPU time per change: 7.3, 7.8 and 8.2 µs without counters; 8.6, 8.1 and 8.0 µs with them.
