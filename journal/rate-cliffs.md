# Backlogs that shipped slower than steady replication

## Problem

Uploads of 150 KB in one part, 45 a second and shard, replicated within 0.3 s until a link cut of 2 s, and then never caught up. Once 4 MiB were queued, the receiver collected
bodies in packs and waited up to half a second for 8 MiB. The sender had only 16 objects with chunks in flight, which is 2.4 MB. So each waited for the other.

## Method

`go test ./internal/replication -run TestSweepShippingRates -v -sweep-rates` ships a backlog of 12,000 objects or 128 MiB through one shard in virtual time.
Processors and disks cost nothing there, so it shows only what the protocol admits. Its connections hold 1 MiB each, which caps it at about 40 MB/s for 40 ms and 11 MB/s for 150 ms.

Objects a second, shipped by the primary, before and after. "Under 67" did not finish in three minutes.

| Body | 1 ms | 40 ms | 150 ms |
|---|---|---|---|
| None | 400,000 | 33,333 | 9,023 |
| 512 bytes | 31,579 | 13,043 | 4,979, 4,878 |
| 4 KiB | 60,000 | 7,229 | 2,290 |
| 9 KiB | **1,106, 133,333** | **896, 4,633** | **613, 1,245** |
| 32 KiB | 51,200, 40,960 | 1,180 | 359 |
| 150 KiB | 5,135 | 290, 259 | 76 |
| 1 MiB | 1,600 | 37 | 11 |
| 8 MiB | 200 | 5 | 1 |
| One part of 1 KiB | **under 67, 109,091** | **under 67, 2,993** | **under 67, 2,464** |
| One part of 9 KiB | **under 67, 92,308** | **under 67, 2,850** | **under 67, 1,215** |
| One part of 150 KiB | **34, 5,135** | **26, 253** | **17, 74** |

A standby's drain had the same cliffs for parts. At 40 ms it now ships 2,113 bodies or 1,434 parts of 9 KiB a second, because each of its packs takes several round trips.

## Changes

| Change | Cliff |
|---|---|
| Objects with chunks are limited by their bytes, not to 16 | Parts of 150 KiB |
| A body under 32 KiB, or a part under 64 KiB, goes through the receiver's log. 512 of them cannot fill two packs | 9 KiB, and small parts. The sweep found the former |
| The shipments in flight grow with the round trip, to 2,048 at 160 ms | Small parts at 150 ms, where 512 shipments of four round trips allow 850 a second |
| A short round of recent changes uses no pack | With photos in flight the backlog is always over 4 MiB, so every round with a thumbnail waited for a pack, and the next round with it |

They were swept only together. The last has a test, and no figure from a real load.

Not built: closing the receiver's pack when arrivals pause. A steady flow arrives in bursts, ten a second, and would make packs of about 1 MB that must be rewritten later.
Raising the shipments in flight to 2,048 everywhere would cost their memory on every saturated link, where they only wait.

## On real processes

2 x 3 nodes and two shards, with their data in memory, on a busy machine. The uploads of the first paragraph now have a lag of 0.4 s two seconds after the cut.
One object of 1 GiB, from the end of a cut until the standby shows it, in one run each:

| | 1 ms | 40 ms | 150 ms |
|---|---|---|---|
| PutObject | 5.3 s | 9.0 s | 20.1 s |
| Parts of 8 MiB | 6.6 s | 8.8 s | 21.4 s |

## What remains

A shard has 16 MiB of content in flight, which gave 50 MB/s at 150 ms. One TCP connection with Linux's default buffers carries less than that. This limit is the same with and without a backlog, so it is no cliff,
but a shard whose users upload faster never catches up. It needs larger windows, larger socket buffers or several connections.
