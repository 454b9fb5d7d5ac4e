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
