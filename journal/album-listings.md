# Listing many small prefixes

## Problem

Keys are hashed, so a page of one album asks every leader. On 40 nodes that is 78 messages and 80 index seeks for 50 photos, and 2 x 40 machines saturated
at about 10,000 listings a second. The goal is 30,000. The figures below are from one saturated machine, and from single runs unless they list several.

## Messages

A gateway puts concurrent listings into one request per node. A listing never joins a batch that has been sent, so each shard is still read linearizably.

| Option | Verdict |
|---|---|
| One batch in flight per node | Not built. Batches grow only once the network is saturated, and a slow reply delays the next batch too |
| A fixed delay | Not built. A client that pages alone would pay it for every page |
| An interval of 250 µs per node between batches, only while listings overlap | Chosen. It adds at most 10 ms on 40 nodes |

| `bench list --nodes 20 --albums 400 --list-rates 4000`, three runs | 1,000 packets a second | Busy cores | Median, ms |
|---|---|---|---|
| Batches of one | 185, 160, 180 | 12.2, 6.9, 9.2 | 39, 230, 70 |
| Batches, of about two at this rate | 110, 105, 90 | 9.2, 8.4, 7.1 | 54, 68, 195 |

The second run without batches was overloaded: it reached 2,850 listings a second and refused some. The machine's load moved the latencies too much to compare them.
By arithmetic, 30,000 listings a second on 40 nodes make batches of 7.5, and as many messages as 4,000 did before.

## Seeks

A seek read one block from every sublevel of the index, although almost none holds the album. Each sstable now has a Bloom filter of its keys' directories.

| `BenchmarkListAlbum`, 60 million records, about 13 sublevels | CPU per shard | Duration if the shard has no photo | If it has one |
|---|---|---|---|
| Without the filter | 298 µs | 412 µs | 420 µs |
| With it, two runs | 82, 62 µs | 46, 36 µs | 129, 83 µs |
| With it, and the page cache evicted | 253 µs | 192 µs | 568 µs |

Pebble's own prefix filters need another comparer, which old stores lack.

At 30,000 listings a second, each of 40 nodes opens 60,000 cursors, of which 28,000 find a photo. The floor is one block read for each of those, about 10 µs or 0.3 cores.
Read leases already spare every confirmation. A cursor cost five times its floor, because Pebble opened every sublevel and allocated a cached block.

| `BenchmarkListAlbum`, 750,000 records, without cgo as released | CPU per shard | Allocated |
|---|---|---|
| Pebble's iterator with the filter | 24.5 µs | 10.2 KB |
| A filter of directories per shard, built in memory once the shard is listed (commit d755c80) | 21.9 µs | 10.1 KB |
| Instead, cursors on only the sstables that pass their filters, with reused buffers (chosen) | 16.4, 13.2 µs | 2.1 KB |
| That with blocks of 4 KiB instead of 16 (not kept) | 13.8 µs, beside the 13.2 | 1.9 KB |

All rows but the first also skip memtables that lack the directory, and give flushed sstables a filter four times as large. Those two were not measured alone.
The filter per shard made an empty cursor three times as fast, but the others cost most, and it needed a scan and memory. A range that more than eight sstables
may hold still uses Pebble's iterator. The chosen design was not measured at 60 million records.

## Overload

Offered 30,000 listings a second, 2 x 40 machines answered 5,900. The likely cause is that a node refused batches once 1,024 were queued, after the other 39 had done their part.
Now the gateway limits its listings before it asks any node, and the nodes queue four times as many. Slow replies lengthen the interval between batches, which fills them.
A batch also sends its requests from one goroutine instead of 40. These changes were measured only together, and with the cursors above.

| 40 nodes on one machine, load average 90 to 140 | Before | After |
|---|---|---|
| Answered of 1,500 a second | 1,160, 842 | All, in four runs |
| CPU per answer, ms | 2.8, 1.8 | 1.6, 1.4, 1.3, 1.1 |
| Answered of 16,000 a second | 111, 0 | 2,805, 7,194, 3,779 |
| CPU per answer, ms | 42, 37 | 0.68, 0.64, 0.81 |

Fuller batches halve the cost, so messages and wake-ups now cost more than the index, which is a quarter of the profile. Asking a third of the nodes, which
hold a replica of every shard, would not save them: a follower needs a read index from the leader.

At first, listings also counted toward the limit on all requests. That limit then refused writes too, and hid the overload from the listings' own limit.

## A slow node

Listings ask only leaders, and a slow node loses its leaderships within about 3 s. With 30 ms of delay on one node of six, the median went from 3.4 ms to
4.5 ms in the third to sixth second, and then to 3.9 and 3.6 ms. The p99 stayed near 40 ms, as expected when a sixth of the listings enter through that node.

Until the transfer, every listing waits for the slow node. A hedged read of a follower was rejected. Its read index comes from the slow leader. Reading both followers
avoids that, but they can show a write that the leader has committed and not applied, and a leased GET from the leader would then regress.

## What prefix locality would gain

If the shard were chosen by the key's directory, an album page would be one request and one seek instead of 40 and 80. At 30,000 listings a second that is 750 seeks a
second per node instead of 60,000, which take 3 to 5 cores at the cost above. With an index beyond the page cache it is 750 disk reads instead of 28,000. Listings would also scale with the nodes, which they do not now.

It was not built. A key may never change shard, so it could apply only to new buckets. A flat directory or one hot album would load a single shard, which needs
splitting, and listings above the album would still ask every node.
