# An index of 60 million records

## Problem

A record took 290 bytes of index, and a drain cost 1.8 times as much at 15 million records a node as in a small store. The goals at 60 million were
memory under 1 GB, a restart under 5 s, and a drain within 1.3 times. **The first two are met, and the third was missed** ([index-lookups.md](index-lookups.md) continues).
[one-machine-history.md](one-machine-history.md#a-large-index) has the results. The load average was 70 to 290 on 32 cores, so only runs that were side by side compare.

The old benchmark flattered any encoding: its digests were zero and its owner was `root`. Records now have random digests and body keys, a real user ID,
a checksum, two headers and a tag. A random fill would have taken too long, so nine keys in ten are loaded in order. That gave three levels of 0.3, 1.4 and 6.0 GB.

## Size

| Option | Result |
|---|---|
| No compression | 552 MiB for 1.9 million records, 11.5 µs a merged change |
| MinLZ below level 0 (chosen) | 308 MiB, 11.6 µs, in one run each. 144 bytes a record at 61 million |
| A record codec with a binary owner, one version for all registers and a table of header names | Not built. Counting bytes gave a saving of about 85, most of which compression also finds, for a second row format |
| Zstandard | Not tried. Without cgo, Pebble creates a decoder for every block |

Pebble records the compression of each block, so old sstables open unchanged and shrink when they are next compacted.

## The cost of a change

| Merged change, µs of CPU | 750,000 records | 60 million |
|---|---|---|
| New and hot keys, three runs | 13.2, 12.6, 12.4 | 22.8, 21.1, 20.1 |
| 23% of the keys drawn from the whole archive | 18.5 | 33.7 |
| New and hot keys, with the page cache evicted ten times a second, which is counted too | 12.8, not evicted | 51.8 |

Lookups are a third of the large store's profile. One that misses the row cache probes every sublevel of level 0, of which there were 20 to 30, and then reads a block.

These runs are as long as one node's share of a drain, and paced compactions fall behind in them. One unpaced run of the second row, which also worked off
the fill's debt, wrote 10 bytes per flushed byte and cost 84 µs a change, about half of it in compactions. Sustained random writes therefore cost more than the table shows.

| Attempt | Gain alone |
|---|---|
| One Pebble iterator per batch, which keeps level 0 open (kept) | 35.4 to 33.7 µs. We had expected more, because opening sstables was a third of a lookup |
| Index blocks of 16 KiB instead of 64, with a block cache of 1 MiB | 38.4 to 37.4 µs a seek. Not kept |
| No Bloom filter in the last level, where Pebble never reads it (kept) | 1.25 bytes a record, by arithmetic |

What remains is the block read for each old key and the rewriting of each level. Keeping values out of the sstables would cut the second and double the first. It was not tried.

A resumed copy of a snapshot writes its remaining rows through the memtables instead of straight into sstables, which takes twice as long or more.

## Restart

Opening the store takes 1.0 s of CPU, and loads 92 MB of key filters. A control voter with 100,000 buckets and users needed 8.8 s, because it decodes the
catalog twice, from its file and from its replica, and did so on one goroutine. Decoding and filling the trees in parallel gained nothing at first, 0.93 s a load
on one core and on four: the tree of secondary keys is filled in random order, with several cache misses per comparison. It is now sorted first. The voter
then served after 4.9 s, in one run. The large index and the large catalog were not measured together.
