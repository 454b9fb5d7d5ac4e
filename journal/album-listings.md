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

An empty range now reads no block, but is not free: Pebble still builds an iterator and looks up each sstable. Adding the directories to the per-shard key filter
would avoid that, but would not help the shards that have a photo, and needs a rebuild of every stored filter. Pebble's own prefix filters need another comparer, which old stores lack.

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
