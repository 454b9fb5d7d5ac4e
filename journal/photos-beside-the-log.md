# Photos through the log or beside it

A body of 64 KiB to 1 MiB can travel in the Raft entry, or as a pack of its own with only its location in the entry. Both ways are in the gateway. For the comparison,
`shouldBypassLog` was made to return true.

`bench s3` with 32 clients on 2 x 5 nodes of one 32-core machine, alternating, three runs each. Other work kept the load average at 40 to 70. CPU time is that of both
clusters for 192 MiB, and excludes the later packing or merging.

| Size | Way | Uploads/s | Median, ms | CPU seconds |
|---|---|---|---|---|
| 128 KiB | Log | 1,389, 1,579, 1,517 | 21, 19, 18 | 12.2, 11.8, 11.5 |
| 128 KiB | Beside | 606, 581, 413 | 51, 54, 71 | 29.5, 34.4, 30.2 |
| 1 MiB | Log | 430, 549, 298 | 61, 53, 79 | 6.1, 5.3, 6.7 |
| 1 MiB | Beside | 341, 286, 213 | 83, 104, 128 | 7.2, 7.8, 7.2 |

One earlier run under heavier load had the opposite order at 1 MiB: 151 through the log and 177 beside it. Separate machines were not measured.

The log shares each fsync, whereas a pack creates and syncs three to five files. So the log is the default, and a gateway bypasses it only for a shard that is slow to take such bodies.

## What failed

These were tried in the gateway's test with disks of 5 MB/s under 20 MB/s of uploads, where a small write must finish in 2 s.

- The leader refused its excess at once, and the gateway sent that to packs. The queue moved to the disks, and small writes took over 3 s.
- The leader queued again, and pack writes were limited to 300 ms of backlog. Small writes still took up to 3.5 s, because the packs took disk time from the logs.

When every shard is slow, a costlier way cannot help. The bypass now applies only while at most a quarter of the shards are congested.

## Large objects

Objects of 64 MiB with 8 clients, in MB/s, alternating on the same machine at load averages of 270 to 460:

| | Release 1.0.0, through the log | Packs |
|---|---|---|
| PUT | 136, 36, 293 | 256, 355, 482 |
| GET | 1,022, 1,885, 2,537 | 476, 670, 1,291 |

Reads are slower on so small a cluster. With three copies on five nodes, 60% of the bytes were on the gateway's own disk; with a 3 + 2 code, 20% are. A profile showed system
calls, copies and TLS first, and decrypting the bodies at 4%.
