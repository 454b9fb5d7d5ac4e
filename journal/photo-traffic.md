# Real sizes at peak

## Problem

2 x 5 separate machines received 2,500 writes a second of real sizes, or 190 MB/s, with `pack_age_seconds = 20`. Such a machine sends at most 250 to 340 MB/s.
Write p99 was 836 ms, packing moved 0.39 of the 0.55 bytes per uploaded byte that it needed, and four of five logs grew by 50 to 75 MB/s.

On one machine all nodes share one disk, and the network is free. So the question for separate machines was what limits them at 2,500 and 3,200 writes
a second, and how many bytes the primary sends and writes per uploaded byte.

## Changes

| Change | Why | Its own gain |
|---|---|---|
| [Routing to leaders](leader-routing.md) | A photo crossed the network to its leader | 0.8 bytes sent per byte that goes through the log |
| Followers build their data fragments from their logs | They already have the bodies | Followers built 64 to 66% of the packed bytes, which is 0.35 to 0.39 bytes sent per uploaded byte. The limit with 3 + 2 is 67% |
| An upload's slack for a late fragment grows with its pack, to 500 ms | A video abandoned any fragment that was 50 ms late. Shipping then decoded its pack, and a repair read it again | Incomplete packs in 25 s: from 104 to 1 and 13, with the other changes |
| A leader does not bypass its own log | Packs of three copies add to the traffic that delays the log | Not isolated |
| A shard packs whenever one pack has aged, at its own phase | All shards packed an eighth of the pack age in the same second | Not isolated |
| The node keeps the ages of its log | A new leader waited a whole pack age | After a transfer of leadership, packing resumed within 8 s |
| Buffers are pooled by size | Every pooled buffer grew to the largest pack's size | Not isolated |

### How a follower builds a fragment

| Option | Verdict |
|---|---|
| One request for the whole fragment. The follower fetches what it lacks from the leader (commit 64c2604) | It needs a table of cells and a second RPC, and its fixed timeout bypasses the rule that a progressing disk never times out |
| Within the ordinary stream, one request for each MiB replaces 16 pieces. If the follower cannot reproduce that range's CRC, the pieces follow as bytes | Chosen. Timeouts, the window, aborts and spare nodes work as for any fragment. It costs one round trip per MiB |

The fragments that cross the network finish after the others, so only they set the median from which a fragment counts as late.

Spacing the pieces of one pack was not built. Commit 64c2604 measured no gain above the noise for it.

## Results

One cluster of 2 x 5 machines ran these in turn, 60 s each, with 8,000 hot keys. The checker found no violation. Bytes are per uploaded byte over the last 25 s, from the
primary's network interfaces and block devices.

| Build | Writes/s | Write p50, p99 below 1 MB | Read p99 | Failures | Lag p99 | Memory | Sent | Written | Logs |
|---|---|---|---|---|---|---|---|---|---|
| After | 2,500 | 19, 179 ms | 65 ms | 0 | 3.0 s | 661 MB | 5.53 | 4.69 | Level at 2.0 GB |
| Before | 2,500 | 35, 836 ms | 467 ms | 2 | 2.3 s | 956 MB | 5.58 | 3.90 | Growing |
| After | 3,200 | 19, 186 ms | 69 ms | 0 | 2.3 s | 768 MB | 4.47 | 3.91 | Level at 2.5 GB; up to 3.2 while a node was slow |

In every run one machine with 15 to 22% of stolen processor time was marked slow for a while, and that sets the bytes.
While no node was slow, the nodes sent about 200 MB/s each at 3,200 writes a second, or 4.15 bytes per byte.

- While one of five nodes is slow, packs get a 2 + 2 code, and reads decode around that node.
- After its recovery in the first run, the primary encoded 168 packs again within 12 s. That added about 1.0 byte sent and 0.85 written to the row.

With 40 nodes one slow node does not narrow the code. Giving a slow node fragments would avoid both costs, but would let a slow disk pace all packing, so it was not built.

Postponing the packing of the log by up to one pack age while the code is narrow was built, and not kept. In one pair of runs on one machine, with a node slowed for 8 s, re-encodings fell from 38 to 26, because
uploads' packs cannot wait. Bytes sent fell by 3%, which is within the noise, and the logs ended 19% larger.

A later run of 130 s at 3,200 writes a second, on other machines and at commit 8d2faacc, had no failure and no violation. Write p99 was 285 ms, memory 603 MB, and the logs stayed level at 2.3 to 2.6 GB.
The primary had no slow node, sent 4.09 bytes per byte and wrote 3.84. But the lag had a p99 of 5.4 s and a maximum of 48 s, and two nodes' backlogs reached 750 MB.
The standby changed leaders four times, left 203 packs incomplete and encoded 380 again.

## What remains

A primary with the log in front must send 1.36 bytes for Raft, 0.93 across the link, 0.62 to these readers, 0.43 for fragments of uploads and 0.36 for packing: 3.7 in all.
It must write 2.05 to logs and 1.5 to packs. So the measured 4.15 and 3.9 are within 12% of this design's floor, and a lower figure needs [another design](appendable-packs.md).
At 60,000 writes a second, each of 40 nodes would send about 490 MB/s, which needs 10 Gbit/s. That is an extrapolation.

## Lag

On one machine, the 16 MiB that a shard may have in flight did not cause the lag. These runs had two shards on one machine, each at the rate of 3,200 writes a second over ten, and a round trip of 40 ms.

| Build | Lag p50, s | Lag p99, s |
|---|---|---|
| 16 MiB | 0.70, 0.82, 0.84 | 1.75, 1.65, 1.65 |
| 32 MiB, not kept | 0.84, 0.79 | 1.77, 1.76 |
| 16 MiB, at commit 5befbe8f | 0.37, 0.37 | 0.73, 0.77 |

From that commit on, a steady round of offers no longer waits for a pack on the standby, so a photo waits for one pack instead of two.
That did not suffice on separate machines. There the window may yet be the limit, because a shard takes 24 MB/s and its packs are slower.

At that rate, 16 MiB last 0.7 s, of which filling a pack takes half. So a pack that waits for a slow node stops the shard, which then has no spare rate with which to catch up.
One cluster of 2 x 5 machines alternated two windows at 3,200 writes a second, with encryption at rest and the [timer slack](write-path.md). No request failed, and the checker found no violation.

| Window | Duration | Highest stolen time on the standby | Lag p50, p99, maximum, s | Write p99 below 1 MB | Memory |
|---|---|---|---|---|---|
| 16 MiB | 70 s | 51% | 0.53, 3.8, 10.0 | 108 ms | 697 MiB |
| 48 MiB | 70 s | 25%, on three nodes | 0.55, 1.8, 4.4 | 93 ms | 779 MiB |
| 16 MiB | 50 s | 17% | 0.44, 1.2, 1.9 | 90 ms | 613 MiB |
| 48 MiB | 110 s | 17% | 0.46, 1.1, 2.9 | 138 ms | 800 MiB |

The stolen time differed between the runs, so two pairs do not prove the gain: without a slow node the windows are equal. A test with a blocked pack shows the mechanism.
A primary now has 48 MiB for each shard, or less if its nodes lead more than two. That costs 80 to 190 MiB of peak memory. A drain keeps 16 MiB, because what it has in flight can no longer be cancelled when a user overwrites it.

## Uploads of 128 KiB and 1 MiB

256 clients uploaded to 2 x 4 nodes on one quiet machine of 32 cores, without routing. The changes above do not affect this path, and three alternating runs showed none:
270 to 309 MB/s at 128 KiB, and 212 to 293 MB/s at 1 MiB, where p99 was 5 to 6 s and up to 30 uploads a run failed.

Each uploaded byte is written five times to the one disk: three logs, and a 2 + 2 pack on the standby. Eight writers with `dd` reached 2.3 to 2.9 GB/s in five of six runs, which allows about 500 MB/s.
Three further runs of 1 MiB were profiled:

| Run | MB/s | Device, MB/s | `pwrite`, CPU s per GB of log | One `dd` into the page cache just before |
|---|---|---|---|---|
| 1 | 188 | 906 | 2.9 | 0.4 GB/s |
| 2 | 456 | 1,555 | 0.3 | 4.0 GB/s |
| 3 | 449 | 1,736 | 0.3 | 4.1 GB/s |

So the slow runs wait for the virtual machine, which gets a new page of its cache from the host at the first touch. One goroutine writes a node's log, at 350 MB/s in that state.
With memory in place, uploads run at 90% of what the disk allows for five copies, although the standby then lags. Only fewer copies can double the rate.

The primary's profile in runs 2 and 3, in CPU seconds per uploaded GB:

| Work | Passes over the byte | Measured | Avoidable, estimated |
|---|---|---|---|
| Sockets | 4.8 reads, 3.8 writes | 3.9 | 0.7 by routing |
| Copies | About 20 | 2.4 | Half, with entries and frames that refer to their buffers |
| TLS | 3.8 encryptions, 2.8 decryptions | 2.6 | 0.6 by routing |
| MD5 and the signature's SHA-256 | 1 each | 2.4 | |
| CRC-32C | About 8 | 1.2 | Half, by combining the entry's CRC into the record's |
| Writing the logs | 3 | 1.2 | |
| Garbage collection and clearing | | 3.9 | Most, by pooling Raft entries. The 256 MiB in flight keep the heap near its limit |
| The rest | | 5.2 | |
| Total | | 22.8 | |

The processors were not the limit, so none of this was changed.

Writing the log with `O_DIRECT` was 1.5 to 1.6 times as fast in a test of one writer (1.7 to 2.2 GB/s against 1.0 to 1.4), and needs no new pages. It was not built: shipping, packing and
reads of new objects would all go to the disk, which [cost more than it saved](bulk-windows.md) when the pages were dropped instead.

## Writeback on XFS

Pebble's `SyncTo` starts a writeback only on ext2 to ext4, and is an `fdatasync` elsewhere. So on XFS a user's fragment synced every 512 KiB, and an index flush at each of its steps.
Nodes now call `sync_file_range` on XFS, Btrfs and F2FS too. ZFS and overlayfs ignore that call, so background writes keep the sync there, which paces them, and users' writes skip it.
The test uses tmpfs, which Pebble treats like XFS. No XFS was measured.
