# Real sizes at peak

## Problem

2 x 5 separate machines received 2,500 writes a second of real sizes, or 187 MB/s, with `pack_age_seconds = 20`. Such a machine sends at most 130 to 240 MB/s.
Once packing began, write p99 rose from about 150 to 900 ms, requests failed, and the logs grew throughout. Packing moved 13 MB/s a node of the 20 that it needed.

## Where the bytes go

Bodies of up to 1 MiB are 68% of the uploaded bytes, and go through the log. The rest go straight to packs. About 93% live until they ship, and 80% of the log's
until they are packed. The table is calculated, in bytes that the primary sends per uploaded byte, with a 3 + 2 code.

| Purpose | 1.1.0 | Now | Photos straight to packs |
|---|---|---|---|
| From the gateway to the leader | 0.54 | 0 | 0 |
| Raft | 1.36 | 1.36 | 0.22 |
| Fragments of uploads | 0.43 | 0.43 | 1.19 |
| Packing the log | 0.73 | 0.36 | 0.06 |
| Merging small packs | 0.1 | 0.1 | 1.1 |
| Reading packs to ship them | 0.24 | 0.24 | 0.66 |
| The link | 0.93 | 0.93 | 0.93 |
| Reads, to clients and between nodes | 0.7 | 0.55 | 0.7 |
| Total | 5.0 | 4.0 | 4.9 |
| Measured, over 8 s of packing | 4.9, with packing behind | 4.0 | 4.9, with merging behind |

Each uploaded byte now writes 2.1 bytes to the primary's logs, 1.6 to its pack disks and about 0.15 to its indexes. The standby writes 1.6 to pack disks and 0.03
to logs, and sends 1.3. At 60,000 writes a second, each of 40 nodes would receive 112 MB/s of uploads. With 7 + 3 it would send about 490 MB/s, so it needs 10 Gbit/s.

## Two designs

**Shared packing.** Photos go through the log. When the leader packs them, each follower gets keys and offsets in place of its data fragment. This halves the traffic of packing
with 3 + 2, and saves 30% of it with 7 + 3.

**Group commit** (commit f6c7161). The gateway collects the photos of a shard for 50 ms, writes them as one pack, and logs only their locations.

Each cell is one run of 50 s. The capped runs were on one machine, side by side, at 400 writes a second. The cap counts bytes and not seeks, which favours small packs.

| | Shared packing | Group commit |
|---|---|---|
| Separate machines, both before the fixes below: write p99; failures | 840 ms; 19 | 631 ms; 52 |
| The same during the first 15 s: a second's write p99 | 55 to 200 ms | 120 to 400 ms |
| Packs that a node writes a second | 4, once fixed | 32 |
| Bytes written to logs; to pack disks | 2.1; 1.6, once fixed | 0.35; 1.9, and 2.9 if merging kept up |
| Disks capped at 30 MB/s: write p50; p99 | 50; 553 ms | 35; 410 ms |
| The same: read p99; lag p99; CPU per write | 26 ms; 1.6 s; 8.7 ms | 41 ms; 1.9 s; 9.7 ms |
| The same: bytes written to logs; to pack disks | 2.1; 1.6 | 0.37; 2.8 |

A pack belongs to one shard, and even at this rate a shard receives three photos in 50 ms. So the packs are small, and merging writes every photo a second time after all.
Group commit spares the SSD, and had the lower write latency where one capped disk held everything. It loads the network and the spinning disks, which are
the scarce resources, so shared packing stays. The two were not compared again after the fixes.

Letting the holder of each fragment ship it would save the 0.24 bytes of reading packs. It was not built: with 7 + 3 a video of 20 MB would reach the standby as 17 small packs.

## Feedback under load

Fewer bytes alone changed nothing: the first run with routing and shared packing had a p99 of 840 ms, against 745 ms. Each reaction to a busy network added traffic or
stopped the work that had to keep up. These were fixed together, so only their sum was measured.

| Reaction | Evidence | Change |
|---|---|---|
| A video abandoned any fragment that was 50 ms late. Shipping then decoded its pack, and a repair read it again | 474 incomplete packs in a minute; afterwards about 15 | The slack grows with the pack, to 500 ms |
| A leader bypassed its own log with packs of three copies | 30 packs a second instead of 4 | Only other gateways bypass |
| Windows took the users' queues for their own, and shrank to 64 KiB | In virtual time, 60 ms of such delay cut a link of 50 MB/s to 7.7 | At least 512 KiB within the cluster. The link ignores the delay of the node's small writes |
| A new leader waited a whole pack age | Logs stayed at 3.4 GB for 30 s after the load | The node keeps the ages |
| Every pooled buffer grew to the largest pack's size | Up to 1,043 MB a node; afterwards 536 | Pools by size, and packs of 32 MiB |

## Results

Each row is one run. The first used other machines.

| Build | Writes/s | Seconds | Write p99 below 1 MB | Lag p99 | Failures | Memory | Logs |
|---|---|---|---|---|---|---|---|
| Before | 2,500 | 50 | 745 ms | 8.2 s | 7 | 859 MB | Growing |
| With the changes above | 2,500 | 60 | 132 ms | 4.9 s | 0 | 551 MB | Level at 2.2 GB |
| The same; one node counted as slow for 15 s | 2,000 | 40 | 303 ms | 4.0 s | 0 | 625 MB | Level at 1.1 GB, with half the pack age |
| Photos overtake videos; that node slow for 48 s | 2,500 | 75 | 412 ms | 1.7 s | 0 | 728 MB | Growing by 14 MB/s on the sampled node |
| The same build, overloaded | 3,200 | 40 | 2.5 s | 2.3 s | 2,509 of 171,000 | 734 MB | Growing |

No run met the limits of 250 ms and 2 s together. About 2,500 writes a second is what these machines sustain. While one of five nodes counts as slow, the others
send about 190 MB/s, and packs get a 2 + 2 code. The overloaded run was too short to show where the upload limit stops the logs.

The lag's tail probably came from photos that queued behind videos. A primary now collects bodies of 8 MiB or more in packs of their own, which yield on the link for 2 s.
That build also assigned packs by load. Asking replicas for help at any backlog was tried too, and removed: on a link with one limit for all nodes, their jobs delayed revocations and pulls.

## The floor

With the log in front, a primary must send 1.36 bytes for Raft, 0.93 across the link and about 0.5 to readers. With 3 + 2, fragments of uploads add 0.43, packing 0.36 and readers' packs 0.15:
3.7 in all. With 7 + 3 on 40 nodes they add 0.45, 0.54 and 0.18: 4.0. Shipping videos out of packs and rewriting packs come on top. Five nodes send 4.15.

## A weak node

Each later set of five machines had one that could send only 100 to 150 MB/s. It set the p99 and caused the refusals, as three of 40 nodes did at full scale.

| Change | Evidence | Its own gain |
|---|---|---|
| A leader is slow if its round trips to all its followers are | Its replies to other leaders were probably fast, which hides it in the median over four peers. Its uploads had a p90 of 400 ms, and the others' of 20 | Marked after 3 to 5 s instead of 10 to 26 |
| A slow node still gets a fragment if the code would otherwise be narrower, and serves background reads | Its recovery encoded every 2 + 2 pack again, which made it slow again | At most 4.6 bytes per byte over 12 s instead of 5.7, which was with half the pack age |
| Each steady pack goes to the replica with the least product of jobs and network delay | A slow node sent nothing | It sends 20 to 60 MB/s, reads included |
| Steady packs are spaced at 1.7 times their mean rate, and a user's pack has 20 pieces in flight for any code | Bursts of a video | Not shown, see below |

One run alternated four settings every 6 s, with an earlier rule of assignment. The p99 of a median 2 s was 176 ms with assignment and spacing, 216 and 217 without one of them, and 226 without both.
The overall p99 was 300 to 363 ms in all four, so these differences may be noise.

Keeping 96 MiB of uploaded packs in memory until they shipped (commit e8f3080) saved about 0.2 bytes per byte. It was removed, because `TestStalledClientsCannotExhaustNode` reached 534 MiB.

| Build, one run each | Writes/s | Write p99 below 1 MB | Lag p99 | Failures | Memory | Bytes per byte | Logs |
|---|---|---|---|---|---|---|---|
| Without the first change, with that cache | 2,500 | 266 ms | 1.7 s | 345 | 642 MB | 4.16 | Level at 2.1 GB |
| All changes | 2,500 | 232 ms | 1.5 s | 98 | 595 MB | 4.15 | Level at 2.1 GB |
| The same for 40 s, with half the pack age | 3,200 | About 860 ms at the servers, all sizes | Not measured | 10 | 827 MB | 4.18 | Growing by 65 MB/s |

While the weak node counted as slow, the other four served 2,500 writes a second with a p99 that was mostly 50 to 100 ms. All 98 failures came in the 4 s after it got its shards back: without them it
looks normal. Returning its shards one at a time was not tried.

## An idle cluster shipped slowly

A shard had 16 MiB in flight, and the receiver held them for up to 500 ms to fill a pack, and then wrote it. That is about 24 MB/s, whatever the link, and the
backlog was always on the one or two shards of a slow node. The window now grows, and other replicas help. After the run of 75 s, the first check found one object left.
On one machine, 367 MB of real sizes crossed a link of 50 MB/s in 8.5 s from its repair, against a limit of 7.3.

## Even packing

Every shard used to pack 22 s of uploads in the same second, at full speed. A shard now starts a round when it expects one complete pack, at a phase of its own.
The round's transfers and commands are spaced over 2 s. A round that finds more packs, because packing is behind, gets a proportionally higher rate.

On one machine, 2,250 writes a second of 4 KiB ran for 260 s with the default pack age. Neither build's CPU time showed a period above the machine's noise,
so the gain for small bodies is unproven. With real sizes on separate machines, a node used 1.69 to 1.79 cores in every 5 s of packing.

## Refusing uploads

Switching uploads off above a threshold would act one pack age too late, and then for as long. So a shard that is behind admits a rate: 90% of what it packs.
In a simulation whose pack disks took 40% of the offered bytes, the log stopped at 28 segments and shrank slowly, and every upload succeeded again once the disks recovered.
The standby's lag never limits uploads.

With 2.5 times the load on capped disks, logs stayed below 380 MB and nodes below 460 MB, but the write p99 was 4.9 s, because gateways repeated an upload that had
waited 3 s at its leader. They no longer do. Two rules that refused earlier, by the age of the queue's head and by its expected wait, were removed: in the gateway's test they
raised the mean latency of admitted uploads from 2.3 s to as much as 3.5 s.

## Stalled clients

`TestStalledClientsCannotExhaustNode` peaked at 492 and 499 MiB of its 512. An upload of 16 MiB copied its fragments whole into send queues, which took 61 MB.
With eight pieces in flight per fragment, the peak was 429 MiB.
