# Closing the gap to MinIO and SeaweedFS

## Problem

The first side-by-side run (`scripts/compare-peers`) put small requests and LIST ahead of both peers, and large bodies behind.
With 3 nodes per cluster a 128 KiB GET reached 13,300/s against single-node MinIO's 18,300, a 1 MiB GET 1,650/s against
SeaweedFS's 5,030, and a 1 GiB PUT 270 MB/s against MinIO's 450.

Every comparison below alternates the builds three times, on two clusters of 4 nodes and 20 cores, with 256 clients, or one for
512 MiB. Other work kept the load average at 20 to 23 in the first table and at 108 to 176 in the others. Current figures are in
[docs/performance-peers.md](../docs/performance-peers.md).

## Kept

**Read large bodies from a local replica.** In a profile of 128 KiB GETs, the connection between the leader and the gateway took
about 40% of the CPU. A body never changes once it has a version, so the leader now sends only the record to a node that has a
replica, and that node reads the bytes itself, into a pooled buffer. A replica that lags falls back to the leader. A long download
still takes one chunk a second from the leader, which keeps a replaced blob only while it sees reads. The gain shrinks with the
cluster, because 3 of N nodes have a replica.

**Give dev nodes the cores of an idle standby.** `dev up` divided the cores among all processes, so a primary of 4 nodes could use
8 of 20. It now divides them among one cluster's nodes. This changes no production node, and no dev cluster of 20 nodes on 32 cores.

| Requests per second | Before | Local reads | And more threads |
|---|---|---|---|
| GET 128 KiB | 15,600, 15,900, 15,900 | 30,800, 32,000, 27,200 | 41,900, 38,500, 31,500 |
| GET 4 KiB | 83,000, 83,900, 87,500 | 90,000, 83,900, 81,500 | 109,300, 101,200, 89,200 |
| PUT 128 KiB | 2,440, 2,250, 2,510 | 2,530, 2,140, 2,100 | 3,190, 2,580, 2,030 |

**Reuse the source's MD5 in a copy of a whole object.** It removes one pass at 0.6 GB/s. It was not measured alone, and on this disk
it shows no gain: copies rose less than PUTs did.

| 512 MiB, MB/s | Before | All three changes | And 16 chunks in flight (not kept) |
|---|---|---|---|
| PUT | 261, 254, 251 | 339, 336, 345 | 398, 408, 407 |
| GET | 817, 805, 888 | 1,734, 1,991, 1,996 | 1,692, 2,081, 1,749 |
| Copy | 243, 241, 238 | 289, 302, 288 | 332, 359, 332 |

## Not kept

**16 chunks in flight instead of 6** gains 19% for one upload. It also queues 16 MiB in three nodes' logs ahead of every small write,
and four uploads would take the whole pipeline budget. The effect on tail latency was not measured.

**Other ways to write the log.** One upload goes to three logs. Three stand-alone writers that synced every 4 MiB each reached
425 and 438 MB/s with the log's 256 KiB writes, 543 and 464 with `sync_file_range`, 372 and 309 with O_DIRECT, and 122 and 199 with
single 4 MiB writes. So this disk bounds three copies near MinIO's rate for one.

**Earlier group commits.** With 256 closed-loop clients, small PUTs are bound by their 11 ms latency: 2,048 clients double the rate,
and so does tmpfs. The log's pacing is only a small part of that latency:

| PUT per second | At most every 5 ms | Also once 128 KiB wait | At most every 1 ms |
|---|---|---|---|
| 1 KiB | 21,500, 21,300, 23,300 | 24,800, 23,700, 26,500 | 27,500, 25,400, 28,100 |
| 4 KiB | 19,000, 18,900, 18,300 | 17,000, 23,000, 21,800 | 22,100, 19,100, 23,200 |

Both raise the number of fsyncs, which hurt with 40 logs on one disk ([segment-log.md](segment-log.md)). Neither was tried under a drain.

## A mistake in the method

In SeaweedFS's first run most PUTs failed after 15 s, when 256 clients wrote to a bucket that had no volumes yet. `bench s3` now
writes one untimed object first, and the failures did not recur. That run is not in the results.

## Large uploads are at the disk's limit

Eight stand-alone writers that sync every 4 MiB reached 2,185 MB/s on a quiet machine (1,354 with O_DIRECT). Six copies of a body therefore allow
364 MB/s: 2,780 PUTs of 128 KiB or 347 of 1 MiB a second. During 256-client runs at either size on 2 x 4 nodes, the disk took 1,650 to 2,080 MB/s and
a third to a half of the cores were idle. Copying was 5 to 6% of those cores, TLS 6 to 7%, MD5 and SHA-256 4 to 6%, and CRC-32C 2 to 4%. A replica
computes that CRC twice, for the log record and for the Raft entry, but removing CPU work cannot raise the rate, so none was removed.

One way to a higher figure exists, and it is not a gain. While the standby's commit window was as strict as the primary's
([bulk-windows.md](bulk-windows.md)), the standby yielded the shared disk, and 128 KiB reached 3,875 and 3,599 a second against 2,612 and 2,431. That is
above the limit for six copies, so the standby was falling behind.

The kept windows ran alternately with the commit before them, 3 s each. The later build also holds unrelated changes to the row store.

| PUTs per second, and p99 in ms | Before | After |
|---|---|---|
| 128 KiB | 2,453 (216), 2,573 (186), 2,818 (174) | 3,319 (178), 2,507 (241), 2,970 (225) |
| 1 MiB | 400 (946), 412 (1,008), 459 (905); one refusal | 406 (811), 375 (868), 490 (717) |

## Still behind

A gateway without a replica allocates each reply, and the leader copies a body twice more after reading it. A copy moves its bytes,
although on the same shard it could share them.

## Every operation, also in versioned buckets

`scripts/compare-peers operations epochstore-4 minio-1 seaweedfs -- --sizes 4KiB,512KiB,32MiB --duration 700ms --max-bytes 192MiB --concurrency 64`, with and without `--versioned`, at commit 7174dc56.
That is before encryption at rest. Each store had one run on seven cores of a busy machine, which it shared with the client, so a ratio within a factor of two of 1 shows no winner. The largest size has six clients.

Cells are epochstore's rate over the better peer's: unversioned, and versioned. Neither peer has a second site here, MinIO has one copy, and SeaweedFS syncs nothing.

| Operation | 4 KiB | 512 KiB | 32 MiB |
|---|---|---|---|
| PUT | 2.5, 3.4 | 0.56, 0.60 | 0.24, 0.16 |
| Copy | 3.1, 3.8 | 0.58, 0.66 | 0.42, 0.14 |
| Multipart upload of one part | 1.2, 1.3 | 0.39, 0.39 | 0.40, 0.10 |
| GET | 2.9, 2.4 | 0.65, 0.92 | 0.22, 0.24 |
| Range of 4 KiB | 3.0, 2.7 | 1.0, 1.1 | 0.63, 1.1 |
| HEAD | 2.1, 2.3 | 1.4, 2.4 | 1.1, 1.3 |
| Put tags | 1.0, 1.0 | 0.83, 1.3 | 0.44, 0.72 |
| Get tags | 2.1, 2.4 | 1.4, 1.8 | 1.2, 1.0 |
| Put ACL | 0.63, 0.52 | 0.51, 0.55 | 0.22, 0.15 |
| List | 4.5, 3.7 | 16, 13 | 1.1, 0.82 |
| List versions | 14, 14 | 19, 14 | 1.2, 1.0 |
| DELETE | 1.1, 1.4 | 0.32, 0.56 | 0.16, 0.21 |

Edits and deletes wait for three syncs, so few clients cannot reach the rate of a store that syncs nothing. MinIO answers an ACL change as fast as a HEAD. The deletes of the larger sizes are only 384 and 6 requests.

The worst ratios are those of large bodies, which saturate these cores. Profiles with kernel stacks show no large avoidable step:

| Share of the servers' CPU time | GET 1 MiB, in the log | GET 32 MiB, in packs | PUT 1 MiB, both clusters |
|---|---|---|---|
| Sending to or receiving from the client | 33% | 17% | 2% |
| Connections between nodes: sockets, TLS and their copies | 31% | 45% | 38% |
| Reading or writing files | 15% | 8% | 14% |
| MD5 and SHA-256 | | | 9% |
| CRC-32C | 7% | 4% | 4% |
| Copies in user space, within the rows above and outside them | 7% | 13% | 9% |
| Garbage collection and clearing | | | 7% |

So removing every copy and all garbage would gain under a fifth, and a rate of twice the peers' needs fewer hops and fewer stored copies. A gateway without a replica serves a quarter of the GETs of 1 MiB
for nearly half of the time; the shipped load balancer avoids that hop, but `bench s3` does not route. Three quarters of a packed body come from other nodes, however the request is routed.

**Pooling two of the five large allocations of an upload was slower, and was not kept.** It released a proposal's payload after its commit, and read shipped bodies into pooled buffers.
1,000 uploads of 1 MiB by 256 clients, on a memory file system, alternated three times:

| | Uploads a second | CPU seconds of all nodes |
|---|---|---|
| Allocated | 254, 275, 269 | 27.2, 25.3, 25.5 |
| Pooled | 241, 241, 212 | 28.3, 28.7, 32.1 |

The likely cause is that idle buffers count as live heap, which lowers the node's limit on garbage. That was not verified. The other three allocations are Raft entries, which a state machine may retain.

## Phases of one second, and of ten

The manual's first table had phases of about one second, with up to 256 clients, at commit 4153aa2 with f4778dc applied. Cells are requests a second, as the median and the range of three runs, or two where marked †.

| | epochstore, 4 | epochstore, 20 † | MinIO, 1 | MinIO, two sites | SeaweedFS † | SeaweedFS, two sites |
|---|---|---|---|---|---|---|
| PUT 4 KiB | 29,100 (28,900-32,600) | 20,100 (18,700-21,500) | 1,480 (1,020-1,780) | 320 (289-366) | 6,440 (5,990-6,890) | 5,510 (4,990-5,580) |
| GET 4 KiB | 111,000 (105,000-131,000) | 88,700 (80,600-96,900) | 36,000 (30,400-39,400) | 1,790 (1,400-2,260) | 27,700 (25,600-29,900) | 23,200 (20,200-23,800) |
| PUT 128 KiB | 3,160 (2,600-3,290) | 2,590 (2,320-2,870) | 1,430 (1,060-1,480) | 194 (153-197) | 3,630 (3,400-3,870) | 2,920 (2,890-3,150) |
| GET 128 KiB | 38,700 (37,600-43,100) | 25,700 (25,100-26,200) | 23,000 (19,400-23,600) | 1,450 (1,340-1,620) | 18,400 (17,000-19,800) | 16,100 (16,100-16,900) |
| PUT 1 MiB | 343 (329-356) | 368 (342-394) | 754 (725-788) | 151 (149-182) | 668 (644-691) | 533 (495-547) |
| GET 1 MiB | 6,780 (5,960-7,020) | 4,610 (4,440-4,770) | 5,820 (5,130-6,370) | 1,060 (928-1,140) | 5,530 (5,140-5,920) | 4,550 (4,520-5,040) |
| PUT 256 MiB, MB/s | 669 (490-678) | 536 (508-563) | 739 (734-828) | 742 (560-823) | 407 (397-417) | 406 (385-420) |
| GET 256 MiB, MB/s | 1,890 (1,870-2,120) | 1,100 (1,040-1,160) | 2,400 (2,330-2,440) | 1,420 (1,410-1,490) | 2,080 (1,900-2,240) | 1,210 (1,180-1,540) |

The catch-up was 99,300 objects a second against SeaweedFS's 2,980. On tmpfs, one MinIO node took 15,700 PUTs of 4 KiB a second.

With [phases of 10 s](../docs/performance-peers.md), 64 clients and encryption at rest, PUTs of 128 KiB fell from 3,160 to 1,610 a second and those of 1 MiB from 343 to 211. SeaweedFS with two sites fell too, from 2,920 to 2,260 and from 533 to 296.
In one second a second site can fall behind and the page cache absorbs writes, which would explain part of both. The two builds did not run side by side, so a regression is not excluded.
