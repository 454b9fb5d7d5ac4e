# Appendable packs

## Problem

A photo is written to three logs and then to a pack. The primary [sends 4.15 bytes and writes 3.9](photo-traffic.md) for each uploaded byte, and that design cannot go below 3.7 and 3.55.
One small pack for each batch was tried earlier, and lost its gain to merging.

## Design

The shard's leader appends photos to one open pack, and logs only their locations.

- Every few milliseconds it cuts a **stripe** from the bodies that have arrived, pads it to k cells of whole blocks, encodes it, and has each fragment's node write and sync its cell.
  No two stripes share a page, so a torn write cannot damage a committed one. Stripes overlap in time, and are acknowledged in order.
- The layout lists the cell size of each stripe. A write's command carries the layout, so the committed length rises together with the row that needs it.
- A fragment that is shorter than the committed length fails the read of that range, which is then decoded. So an old disk cannot mislead. Repair works on columns, and needs no change.
- At 32 MiB the leader appends the manifest and closes the pack.
- The leader keeps its last 96 MiB of stripes in memory, from which it ships.
- Bodies under 16 KiB, overwrites, versioned buckets and requests that reach another node use the log. So does a body whose stripe fails.

The prototype implements that much, in about 450 lines. It is commit f0a5d11b, and not in this tree.

## Measurements

The first two tables are from `bench steady --real-sizes --rate 600 --hot-keys 1000` for 24 s on 2 x 5 nodes of one machine, with seven cores, a memory file system and `pack_age_seconds = 5`.
The variants alternated, with one binary. The checker found no violation, and no request failed. Latencies are of writes below 1 MB, in ms. Bytes are the primary's, per uploaded byte,
over the last 12 s. "Sent" leaves out the 0.6 that goes to clients. The appendable runs had hardly begun to pack their logs, which would add about 0.2 written and 0.1 sent.

**Disks limited by bytes.** Each node could write 40 MB/s.

| Design | p50 | p99 | Sent | Written to logs | To packs |
|---|---|---|---|---|---|
| Log | 65, 72, 99 | 440, 344, 483 | 3.76, 3.96, 3.78 | 1.84, 2.21, 1.86 | 1.41, 1.58, 1.63 |
| Stripes every 15 ms | 20, 22, 20 | 111, 138, 167 | 3.13, 3.61, 3.37 | 0.42, 0.51, 0.45 | 1.81, 1.97, 1.78 |

**Disks limited by seeks.** Each node had four pack disks, each of which performed one sync at a time, for 12 ms. The logs were fast.

| Design | p99 | Sent | Written to logs | To packs | Syncs of stripes per node and second | Fragments per read |
|---|---|---|---|---|---|---|
| Log | 36, 45 | 3.55, 3.60 | 1.97, 1.93 | 1.41, 1.42 | 0 | About 1 |
| Stripes every 15 ms | 2,015, 2,032 | 3.25, 3.61 | 0.65, 0.64 | 1.48, 1.74 | 170, 177 | 2.5, 2.9 |
| Stripes every 50 ms | 283, 100 | 3.11, 3.16 | 0.58, 0.56 | 1.57, 1.64 | 110, 108 | 2.1, 2.2 |

At 15 ms, stripes queued until their timeout of 2 s whenever two open packs shared a disk. A group commit that waits for the previous stripe would bound that queue, at the latency of the last row.

**One real disk for all ten nodes,** on a quiet machine of 32 cores, at 1,500 writes a second with 4,000 hot keys. That overloads the disk. Each run of the log design followed a burst
of other writes, so the comparison of latencies and failures is biased against it.

| Design | p99 | Failures | Sent | Written to logs | To packs | Fragments per read |
|---|---|---|---|---|---|---|
| Log | 1,507, 2,621, 1,163 | 199, 1,254, 67 | 3.91, 4.06, 3.74 | 1.96, 2.25, 2.17 | 1.68, 1.80, 1.67 | About 1 |
| Stripes every 15 ms | 700, 557, 639 | 0 | 2.90, 2.75, 2.97 | 0.41, 0.39, 0.43 | 1.51, 1.54, 1.59 | 2.1 |

**2 x 5 separate machines,** at 3,200 writes a second, one run each on the same machines. Here "Sent" includes clients, and "Written" is that of the block devices.

| Design | Seconds | p50, p99 | Read p99 | Lag p99 | Memory | Sent | Written |
|---|---|---|---|---|---|---|---|
| Log | 130 | 25, 285 | 274 | 5.4 s | 603 MB | 4.09 | 3.84 |
| Stripes every 15 ms, with the logs not yet being packed | 45 | 22, 100 | 48 | 3.2 s | 494 MB | 3.39 | 2.21 |

## Decision

The log stays. Appendable packs write 30 to 45% fewer bytes and send 10 to 25% fewer, and win clearly where bandwidth is the limit. But an archive's pack disks spin:

| At 60,000 writes and 20,000 reads a second on 40 nodes with 12 disks each (calculated) | Log | Stripes every 20 ms |
|---|---|---|
| Syncs of pack disks for photos, per disk and second | Under 5 | 83 |
| Fragments that a read of 100 KB touches, with 7 + 3 | 1 | About 2 if written at peak, and 4 at a third of it |

The second cost is permanent, because cells stay as small as the stripes were. Rewriting such packs with large cells gives the gain back.
A write would also wait for the slowest of ten spinning disks, instead of three SSDs.

For deployments whose pack disks are SSDs, the design is the better one. It then still needs:

- Sealing by a new leader, which must rebuild the manifest from the rows and end each fragment at the committed length.
- Scrubbing, inventory and repair that know an open fragment, and re-encoding that reads through the stripes.
- A rule for a slow or failed fragment holder. The prototype waits for all, and abandons the pack after 2 s.
- Tests of power loss and old disks, and a cluster version for the layout's new field.

Staging the cells in each node's SSD log, and writing the fragment once when the pack closes, would remove the syncs but not the scattered reads. It would write about 3 bytes per byte.
