# One scheduler in place of the pacer

## The problem

At 63c24dd a drain's bodies went through the Raft log that orders users' writes, and a pacer with constants fitted to one benchmark slowed
it from the latency of those writes. On 2 x 40 machines it took 131 s, and write p99 rose from 105 to 485 ms. The pacer saw no reads.

Every figure below is one run on 2 x 5 machines of 8 cores, 40 ms apart, with 4 KiB bodies and 7,500 writes/s, unless it says otherwise.
The machines lost 2 to 46% of their CPU time to their hosts, and that changed from minute to minute, so compare a run's two latencies
with each other rather than with another row. No run had a violation or a failed request. The current figures are in
docs/performance-separate-machines.md.

## Steps, with 1.2 million changes

| Change | Drain | Write p99 before, during (ms) | What it showed |
|---|---|---|---|
| Bodies in packs, merges in slices behind users' entries, a delay-based window per peer | 35.8 s | 36, 80 | The heap sat at its 384 MiB limit: 404 collections against 12 in the baseline. One shard took twice as long as the rest |
| Fragments evenly spaced at 128 KiB per median round trip; limit of 768 MiB; a window that leaves out its oldest operation | 21.5 s | 17.5, 26.6 | 66 collections. These three were not measured apart |
| 192 KiB; no wait between log syncs; four entries in flight | 16.5 s | 14.6, 23.3 | Write p50 before the drain fell from 10.1 to 7.5 ms, for 28% more CPU and 50% more packets |
| Pooled payloads; fragments evicted from the page cache (two runs) | 33.8 s, 35.3 s | 32, 43 and 35, 43 | No gain was measurable: one node had begun to lose a fifth of its CPU, and the drain had a long tail |
| 128 KiB per tenth-percentile round trip, not the median | 16.9 s | 33, 65 | No tail, but the contended node no longer slowed down and p99 doubled. Rejected |
| The median again; two users' entries in flight; users answered before the merges behind them | 36.4 s | 35, 46 | Apply p99 during the drain 3.0 ms against 3.8 |
| With slow-node detection and pulls | 24.1 s | 27, 36 | No node of the receiver was marked, so the shorter tail was the host's doing |

## With 2.5 million changes

Three slices ran side by side, so these differ in their machines too.

| Window | Other change | Drain | Write p99 (ms) | Read p99 (ms) |
|---|---|---|---|---|
| 192 KiB | | 36.9 s | 25.7, 30.0 | 21.2, 22.1 |
| 384 KiB | | 33.1 s | 12.4, 31.1 | 10.2, 22.1 |
| 192 KiB | 20 shards, not 10 | 45.8 s | 16.3, 34.8 | 12.5, 23.9 |
| 256 KiB | One node marked slow | 53.5 s | 43.5, 46.6 | 43.3, 34.6 |
| 256 KiB | One node marked slow; slices of 6 KiB, not 16 | 40.7 s | 24.4, 36.9 | 21.2, 29.6 |
| 256 KiB | Slices of 6 KiB; `GOGC=400` | 36.1 s | 12.4, 25.5 | 9.9, 18.7 |
| 192 KiB | Slices of 6 KiB; freed capacity goes to the last nodes (kept) | 44.5 s | 23.0, 37.4 | 19.3, 26.4 |
| 192 KiB | The same with 64-byte bodies | 13.9 s | 21.5, 44.8 | 16.1, 38.4 |

Smaller slices took the apply stage's p99 from about 4 to about 3 ms. More shards cost more, because each has its own pack buffers: 232 collections against 94.

## Where the added delay is

The third run of the first table had the quietest machines. Its stages, as p50 / p99 in ms:

| Stage | Before | During |
|---|---|---|
| Send: gateway to leader and back | 2.0 / 5.8 | 2.5 / 9.7 |
| Proposal queue | 0.0 / 1.8 | 0.0 / 4.6 |
| Replication, including the sync | 2.8 / 5.8 | 3.6 / 8.4 |
| Sync | 0.8 / 3.0 | 0.9 / 4.2 |
| Apply | 0.1 / 0.4 | 0.1 / 2.1 |

Most of it is in the two network stages, and reads rose by 6 ms where writes rose by 9. A node's traffic passes through one user-space tunnel,
which went from 0.5 to 0.7 of a core. With 3 + 2 coding each drained byte enters a node once, and 1.33 bytes leave it and enter its peers. No priority inside
the process reaches that queue, or the host's run queue. On a quiet slice the gate allows 5 ms, and no window tried stayed within it.

## At full scale

The first run on 2 x 40 machines (b777517) took 109.8 s, with a write p99 of 56 ms before and 110 during. Its profile showed the old primary packing the backlog
that it was draining, because a log of a fifth of the disk counted as filling. Reading the code then showed that a drained shard collected its tombstones
in back-to-back commands of 256 lookups. A later trace showed the reclaimer rewriting packs during the drain. Packing and reclaiming now wait for the drain,
and maintenance gets a thirty-second of an applier's time while users write.

## Wrong guesses

- **A window per peer is enough.** Each stayed short, but a pack leaves for all its peers at once, and they share one interface.
- **The long tails were a collapsed link window.** Their rate matched two batches per round trip exactly. Goroutine dumps showed the requests waiting for
  packs, and the tail went away with the percentile: a contended node has a long round trip, and paces itself.
- **A command's size stands for its cost.** A collection of 256 tombstones is 20 bytes.

## Not built

- Merges evaluated once by the leader, and a sorted run ingested whole. Both shorten the apply stage, which was a fifth of the added delay.
- Sending fragments from the old primary straight to their disks. The receiver's traffic would fall from 3.67 to 1.67 bytes per byte, but the link would carry the parity.

## One hot key

A key that changed faster than it shipped added a deferred entry per round, and each held one of the shard's 64 slots while it waited for the key. An index row per
deferred key would have cost every large object a write. The leader instead remembers recent deferrals in a small cache, and clears a new entry
if an older one exists whose shipment has not read the record yet. A miss costs one more entry and nothing else.

## The limit on garbage

A later limit of four times the scannable heap, made for stalled clients, took the collections of a slice's drain from about 3 to 8 a second, and write p99 to between
2.0 and 3.9 times the baseline (three slices, c4ef147). With the limit lifted during a drain they were 3 to 4 a second, and 1.6 to 1.8 times (0aa94a6).
Those three slices were other machines with slower baselines, and their drains took 58 to 78 s against 40 to 45, so only the count of collections is attributable.
