# CPU per byte of large reads

With packs, 64 MiB GETs cost over twice the CPU of 1.0.0. A profile showed stack growth and garbage collection besides the expected
system calls and TLS. The largest fragment read was 256 bytes short of 256 KiB, so a chunk of 1 MiB took five requests, each with
its own goroutines, file open and reply buffer.

These changes were measured only together:

- One request reads up to 1 MiB.
- Replies return to a pool, whose sizes step by 8 KiB. Powers of two had doubled the memory of a 128 KiB body with its header.
- A send queue doubles when it grows, and shipping reuses its chunk buffers.

CPU seconds per GB on the five nodes of the primary, with six clients, a memory file system and a saturated machine. The builds ran
alternately, three times each. PUTs include 1.5 s of shipping, and bodies up to 1 MiB were still in the log.

| Operation | 1.0.0 | Before | After |
|---|---|---|---|
| GET 64 MiB | 2.05, 2.32, 2.41 | 4.74, 5.13, 5.62 | 3.15, 3.39, 3.42 |
| GET 1 MiB | 2.50, 2.54, 2.60 | 2.61, 2.66, 2.69 | 2.37, 2.37, 2.59 |
| GET 128 KiB | 6.20, 6.92, 7.41 | 6.69, 6.91, 7.06 | 6.70, 6.71, 6.99 |
| PUT 64 MiB | 19.6, 20.8, 20.9 | 16.5, 17.3, 20.2 | 17.8, 17.9, 18.8 |
| PUT 1 MiB | 19.4, 19.8, 21.1 | 21.3, 22.6, 37.4 | 19.9, 20.5, 21.3 |
| PUT 128 KiB | 30.4, 32.1, 32.4 | 32.5, 33.2, 47.7 | 33.1, 33.3, 33.3 |

Only the large GET gained clearly. Most of its remaining gap is the hop: on five nodes, four fifths of a pack's bytes cross TLS and a
socket, against two fifths of three copies. On 40 nodes that is 98% against 93%. All checksums together were 5% of the profile, so the
body's CRC stays beside those of the blocks.

Two things failed:

- A wider read fails if more than m fragments are damaged anywhere in its range, which an existing test caught. It is now repeated in columns of 64 KiB.
- A merge released each reply twice, so two transfers shared a buffer. Reads failed on the body's CRC, which is the check that had looked redundant.

A later profile of one node in five (3 s, on a saturated machine) showed no single cause left. A 64 MiB GET spent 45% in system calls, 15% in TLS, 6% in decrypting
the body and 11% in six different copies. A PUT spent 26% in system calls, 24% in MD5 and 18% in nine copies.

## Slow downloads

Linux wakes a blocked writer only when a third of its send buffer of up to 4 MiB is free. A write that began on a full buffer therefore saw no progress for 30 s.
HAProxy's socket behaves in the same way, so it reads nothing from the node for over a minute. A download also kept a replaced object only by its reads, which
were further apart than the 3 s that `compact` waited.

Eight clients read a 16 MiB object at 5 to 60 kB/s for 150 s over loopback, while `compact` ran. The table counts the truncated downloads of one run each.

| Design | Unchanged object | Replaced | Unchanged, through HAProxy | Replaced, through HAProxy |
|---|---|---|---|---|
| Release 1.1.0 | 2 | 8 | 8 | 8 |
| Renewals on a timer, a write repeated every second, a lag of up to a minute | 0 | 0 | 5 | 5 |
| The same, and five minutes for 64 downloads | 0 | 0 | 0 | 0 |

Five minutes for every download would let stalled clients hold a node's memory for that long.

## Every read, timed

One client used five nodes in turn, on a busy machine. Cells are the median in ms and the primary's CPU per request in ms, from one run. Cold means evicted from the
guest's page cache; the host may still have cached the disk. A versioned bucket added 0 to 0.9 ms to the small reads.

| | 1.0.0 | Just written | After `compact` | Cold |
|---|---|---|---|---|
| HEAD | 0.9, 0.7 | 1.1, 1.0 | 1.1, 1.1 | 1.0, 0.8 |
| GET 4 KiB | 1.1, 0.9 | 1.4, 1.4 | 2.2, 2.7 | 1.3, 1.5 |
| GET 128 KiB | 1.6, 1.5 | 1.6, 1.8 | 2.3, 2.8 | 2.5, 2.8 |
| GET 1 MiB | 2.5, 3.4 | 2.1, 3.7 | 4.6, 7.9 | 5.7, 8.0 |
| GET 64 MiB | 89, 190 | 67, 273 | 86, 297 | 83, 352 |
| 4 KiB of 64 MiB | 1.5, 2.3 | 2.4, 2.9 | 2.4, 3.2 | 2.1, 2.2 |
| 4 KiB of 1 MiB | 2.0, 2.5 | 1.8, 2.6 | 4.6, 6.1 | 4.9, 6.6 |
| The same, after the change | | 1.5, 2.0 | 1.6, 1.7 | 1.8, 1.8 |
| Copy 1 MiB | 15, 30 | | 15, 36 | |
| Copy 64 MiB | 300, 1,184 | | 221, 1,189 | |
| Upload a part of 8 MiB, in each of two buckets | 52, 158 | 87, 297; 43, 188 | | |

The worst gap was a range or a 304 of a packed photo, which read the whole body. It now reads the range, or nothing.

Large GETs were not improved: two clients read 1,030 MB/s against 1,580 in 1.0.0. Reading 128 KiB from the socket at once, in place of one TLS record, gave 934, 940 and 809 MB/s
against 1,101, 998 and 717, and was dropped.

## The floor, and one stream's rate

One core of a busy machine needs these seconds per GB: MD5 1.56, AES-GCM 0.29, AES-CTR 0.18, CRC-32C 0.05, and a copy from memory 0.09.
A byte from another node's pack passes GCM twice, CTR once, two CRCs and four copies in the kernel, which is 1.2 s per GB. We measured 2.3 to 3.1. In that
profile the three ciphers took 25%, sockets with their copies 37%, the scheduler 9% and both CRCs 5%. No other step reached 5%.

So one TLS connection carries about 1 GB/s, and six chunks of read-ahead lay in one or two fragments. One upload ran MD5 on the goroutine
that also reads and encrypts. The table is cumulative: one client, 100 MiB, 2 x 4 nodes on a quiet machine, builds alternating.

| MB/s | PUT | GET | Copy |
|---|---|---|---|
| Before | 251, 280, 277 | 1,139, 1,219, 1,216 | 376, 417, 399 |
| 16 chunks of read-ahead (GET); an upload window that opens by the bytes that have passed (PUT) | 301, 290, 302 | 1,448, 1,546, 1,614 | 407, 402, 409 |
| **MD5 on its own goroutine (kept)** | 355, 353, 393 | 1,577, 1,516, 1,500 | 405, 388, 400 |
| Four packs in flight for two, which doubles an upload's queue | 410, 392, 370 | 1,480, 1,502, 1,523 | 439, 442, 376 |

Both clusters write to one disk, four bytes for each one uploaded, so its 2,185 MB/s allow about 550.

A download now gets at most an equal share of the read-ahead budget. Without that rule, some of 20 downloads fell back to pieces of 64 KiB.

These ran on a saturated machine, with four clients. Cells are the primary's CPU seconds per GB.

| Change | GET 100 MB |
|---|---|
| 16 chunks of read-ahead | 3.17, 3.06, 2.76, 2.71 |
| **And fragment replies that bypass the send queue (kept)** | 2.96, 2.77, 2.62, 2.60 |
| And socket reads of 128 KiB | 2.96, 2.79, 2.58, 2.72 |
| Or buffer pools for each processor, which [cost memory](buffer-reuse.md) | 2.91, 2.58, 2.52, 2.43 |

Two guesses were wrong:

- The first MD5 pipeline had two buffers and a goroutine for each slice. On a busy machine it gained nothing, and a trace showed both sides waiting for wake-ups.
- The HTTP server writes the header with 8 KiB, and then the rest. Joining them with `MSG_MORE` (4084f5e) should have saved a wake-up. The second row below also has the longer
  read-ahead, which only affects the last column; we did not separate the two there.

| 256 clients, MB/s | GET 23 KiB | 128 KiB | 1 MiB | 3.2 MiB |
|---|---|---|---|---|
| Before | 1,823, 1,722, 1,828 | 5,927, 5,533, 5,670 | 8,369, 7,932, 7,705 | 4,164, 5,000, 4,927 |
| `MSG_MORE` | 1,812, 1,794, 1,800 | 5,470, 5,194, 5,482 | 7,889, 8,052, 7,413 | 3,862, 4,388, 4,700 |

GETs of 128 KiB and 1 MiB were not improved. At 1 MiB, 29% of the machine's time went to copies, mostly in the kernel and including the client's, 5% to CRCs and 4% to TLS, and 22% was idle.

## Through boto3

One client with default settings used the nodes of a 2 x 4 deployment in turn (e77a213, one run). Cells are the median in ms of ten requests, or five of 41 MB, in an unversioned and
a versioned bucket. Every body that was read was compared. Cold means after `compact` and evicted from the guest's page cache.

| | 700 B | 23 kB | 90 kB | 700 kB | 1.1 MB | 3.3 MB | 41 MB |
|---|---|---|---|---|---|---|---|
| HEAD | 3.0, 3.1 | 1.7, 2.7 | 2.2, 1.9 | 2.1, 1.9 | 1.8, 2.4 | 2.6, 2.0 | 2.4, 1.7 |
| GET | 2.6, 2.6 | 2.1, 2.9 | 2.3, 2.2 | 3.5, 4.0 | 6.8, 5.9 | 15, 9.4 | 102, 99 |
| GET, cold | 2.5, 2.3 | 2.6, 2.5 | 2.7, 3.6 | 4.5, 4.8 | 6.0, 6.5 | 11, 11 | 108, 110 |
| Range of 5 kB | 2.1, 2.0 | 1.9, 2.3 | 1.9, 2.1 | 2.1, 2.3 | 2.9, 2.6 | 3.1, 3.1 | 4.4, 3.0 |
| Range, cold | 3.0, 2.4 | 2.5, 2.7 | 2.3, 2.3 | 2.9, 2.3 | 2.9, 3.1 | 2.7, 2.9 | 3.1, 3.0 |
| PUT | 3.2, 5.8 | 3.7, 3.5 | 8.0, 4.7 | 15, 11 | 22, 18 | 32, 30 | 207, 187 |
| Copy | 4.8, 3.6 | 3.7, 3.2 | 5.7, 4.3 | 9.0, 7.2 | 16, 13 | 23, 19 | 116, 112 |
| Multipart, parts of 7 MB in turn | 17, 15 | 14, 13 | 17, 18 | 20, 23 | 25, 23 | 37, 33 | 296, 301 |

Neither versioning nor a cold cache stands out. The worst gap left is a part: it is one pack, whose fragments are written only after its last byte has arrived.
