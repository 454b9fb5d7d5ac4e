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

## Ranges, and the rate of one stream

A range or a 304 of a packed photo read the whole body. It now reads the range, or nothing. Such a range is verified by the checksums of its blocks, like a range of a video.

One connection between nodes carries about 1 GB/s, and six chunks of read-ahead lay in one or two fragments. A download now reads up to 16 chunks ahead, within an equal
share of the budget. An upload ran MD5, at 620 MB/s, on the goroutine that also reads and encrypts. After its first MiB it now hashes on a second one.

One client, 100 MiB, 2 x 4 nodes on a quiet machine, three alternating runs. Each change affects only one column.

| MB/s | PUT | GET |
|---|---|---|
| Before | 331, 323, 301 | 939, 1,218, 1,104 |
| After | 351, 362, 359 | 1,466, 1,518, 1,330 |

Copies and POST uploads keep the plain hash. Their readers are not reset after a failure, so a pipeline would leak its goroutine.
