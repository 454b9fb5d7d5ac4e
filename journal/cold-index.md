# A drain into a large, cold index

## Problem

With 60 million uncached records a node, a drain took four times as long as in an empty store. Each of three replicas read every old row, one after another, inside its apply loop.
The roofline is one block read per old object and cluster, none for a new key, and about 3 µs a replica to store the row. The goal is 1.3 times the empty store's drain. **It is missed.**

Unless stated, figures are from one machine with 32 cores and a load average of 30 to 50, on 7 of its cores.

## A store to start from

`bench failback --old-objects N` writes sstables directly into the stopped replicas, at 2 µs a row: 75 million rows take a node 40 s. An earlier fixture made `verify` report 68,746 differences, probably because its versions
were above any that the shards had issued. This one reserves them, and `verify` has agreed after every run that reached it, at up to 30 million objects. Its objects are empty and padded to 140 bytes a row, so an overwrite updates no pack's counters.

## Lookups

`BenchmarkApply` with 7.5 million records and `-hold-epoch 1`, three alternating runs. `archive` overwrites old objects with 23% of its offers, and runs with `-uncached`.

| Build | CPU µs per record and replica | p99 of a batch of 100, ms |
|---|---|---|
| `archive`, before | 42.4, 46.2, 42.8 | 8.9, 13.6, 11.3 |
| Block indexes in memory, and all reads of a batch started together | 22.7, 22.0, 28.3 | 4.0, 6.9, 4.5 |
| `hinted`: the same merge with the leader's rows as hints; the leader's lookups are not counted | 14.6, 12.5, 15.5 | 1.6, 1.1, 1.7 |
| `merge`, which has only new and hot keys, before | 14.3, 14.3, 14.0 | 5.1, 2.6, 3.8 |
| `merge`, now, without hints | 13.2, 12.6, 13.3 | 1.9, 2.0, 2.8 |

- **Reads in flight** come from `readahead`, not from goroutines: a goroutine that blocks in `pread` keeps its processor from users until the runtime notices. That needs each block's position without a read, hence the index in memory.
  The two were measured only together, and with 20 filter bits a key in level 0 and cached absences.
- **Hints** first entered the row cache. A profile showed six probes of the key filter and the row cache for each offer on a leader, 17% of all work on records, nearly all cache misses. They now live in the batch, and a follower probes neither.
  Only a primary sends them, because they copy old rows and their body keys into the log, and erasure waits for an undrained epoch.
- **No separate path for new keys** was built. A hinted record takes 5.9 µs in `Apply`, of which evaluating the merge is 1.9, and the profile is flat. Held copies are 1.0, or 4 for each overwrite.
- An old object still costs its leader about 30 µs: half in the kernel and in decompression of a 16 KiB block. Blocks of 8 KiB were not tried.
- Not measured alone: the read that a leader starts when it proposes a user's write; the stripes of the row cache, for whose one mutex appliers waited in 4% of their samples; and the cache of buckets without versions, whose seeks were a seventh of a profile while bodies shipped one by one.

## Whole drains

2 x 3 nodes on a quiet machine with one disk, 900,000 changes of 1 KiB, 4,500 writes a second, 40 ms, alternating. A quarter of all writes overwrite old objects. The seeded sstables were evicted every two seconds.

| Records a node | Drain, s | Restart, s | Write p99 during the drain, ms | Peak memory |
|---|---|---|---|---|
| None | 6.3, 5.0, 4.9 | 0.5, 0.4, 0.3 | 72, 33, 34 | 738 MB |
| 30 million | 13.8, 15.8, 14.5 | 8.8, 3.3, 2.7 | 104, 177, 118 | 770 MB |

That is 2.9 times. The receivers were not the cause: the last 380,000 objects took 5 s in both. The large runs also evict the old primary's log, and its drain stood nearly still for 6 to 8 s.
Goroutine profiles of a smaller run showed the senders in `pread` of their logs, where this disk reads ahead 8 MiB, and the replay reading old records one by one behind that. Both now start their reads together. With 3 million records and 400,000 changes, that took the drain from 13.3 to 9.4 s, in one run each. An empty store took 5.6 s, so the ratio was 1.7. These three runs have sender-built packs, which the table lacks. In the remaining pause, from the second to the sixth second, the senders waited for their first packs to reach the one disk.

**Separate machines** were to answer the same for 75 million records a node, since one machine lacks the disk for ten such nodes. The empty store drained in 18.3 s. The large run took 47 s and is invalid: the index left the old primary's pack disks full,
so the new primary retried its own shipments throughout. Every shard had a leader 2.9 s after the restart, and no node exceeded 932 MB.

## What else grows

| One node, index evicted | 2.25 million | 22.5 million | 225 million, with rows of 94 bytes |
|---|---|---|---|
| Start with no log to replay, three times | 0.10 s | 0.32 to 0.34 s | 1.06 to 1.13 s |
| Peak memory after the start | 61 MB | 175 MB | 501 MB |
| After 10,000 deletes of old objects and 30 s of 3,000 writes a second | 330 MB | 362 MB | 744 MB |
| Lifecycle scan of the third that it leads | 2 CPU s | 25 CPU s in 16 s | |
| `compact` | 9 CPU s, 0.6 GB written | 48 CPU s, 3.0 GB written | |

The key filter stopped growing at 33 million rows a shard. It now grows without a limit, by half each time instead of threefold, which bounds it at 1.5 bytes a row. The last column has 37.5 million a shard.
The periodic erasure rewrote the index at the speed of `compact`, on all nodes at once. It is now paced; its effect on users' latency was not measured.

| Rebuilding a wiped node's replicas | Through the memtables | Straight into sstables |
|---|---|---|
| 2 million records | 14.2, 14.5, 10.0 s | 3.6, 3.6, 3.4 s |
| 20 million | 67 s, 113 CPU s, 9.0 GB written (one run) | 31, 35, 29 s; 29 to 34 CPU s; 2.3 GB |

On separate machines, 75 million had nearly arrived when the test ended after 131 s, beside the repair of the node's packs. That is about 190 MB/s, which is near those machines' network.
So pages are now compressed, and the filter's cache misses, which were 40% of the loader's time, overlap. Neither has been measured. Without them, 225 million would take 6 to 7 minutes, against a goal of 5.
