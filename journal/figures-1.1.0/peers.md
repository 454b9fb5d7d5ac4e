# Performance beside MinIO and SeaweedFS

epochstore is about four times as fast as the better of the two on small objects, and catches up 33 times as fast as SeaweedFS.
On this machine's one disk it is slower on uploads of 1 MiB and more, also when the other store replicates to a second site.

Each ratio is epochstore's median rate over that of the better peer, by nodes per cluster.

| | Goal | Better peer | 4 nodes | 20 nodes |
|---|---|---|---|---|
| PUT 4 KiB | 10x | SeaweedFS | 4.5x | 3.1x |
| Catch-up | 50x | SeaweedFS | 33x | not run |
| GET 4 KiB | 2x | MinIO, 1 node | 3.1x | 2.5x |
| GET 128 KiB | 2x | MinIO, 1 node | 1.7x | 1.1x |
| GET 1 MiB | 2x | MinIO, 1 node | 1.2x | 0.8x |
| GET 256 MiB | 2x | MinIO, 1 node | 0.8x | 0.5x |
| PUT 128 KiB | 2x | SeaweedFS, two sites | 1.1x | 0.9x |
| PUT 1 MiB | 2x | SeaweedFS, two sites | 0.6x | 0.7x |
| PUT 256 MiB | 2x | MinIO, two sites | 0.9x | 0.7x |

The last three rows compare only with peers that replicate.

## What each store does for a write

| Store | Redundancy in one site | Synced before the acknowledgement | Second site |
|---|---|---|---|
| epochstore, defaults | 3 replicas, or [packs](../../docs/storage.md#packs) for large bodies; TLS between nodes | a quorum | always |
| MinIO 2025-01-20, 1 node | none | the file, but not its directory | none |
| MinIO, two sites | 4 nodes: 2 data and 2 parity | its default; not traced | site replication, which turns on versioning |
| SeaweedFS 4.18 | 3 copies | nothing | none |
| SeaweedFS, two sites | 3 copies | nothing | `filer.sync` |

## Method

The machine is a virtual one with 32 AMD EPYC vCPUs, 125 GB of memory and one ext4 disk. One store at a time shared it with the client.
The build is commit 4153aa2 with f4778dc applied. The peers are conda-forge's builds, with telemetry and update checks off.

[`scripts/compare-peers`](../../scripts/compare-peers) starts an empty store and runs `epochstore bench s3` with up to 256
closed-loop clients, signed requests and plain HTTP on loopback. Every GET is compared with the upload, which was written just before.

```sh
SIZES=4KiB scripts/compare-peers operations epochstore-4 minio-1 minio-4-replicated seaweedfs-replicated seaweedfs epochstore-20 \
    -- --sizes 128KiB,1MiB,256MiB --duration 1s --max-bytes 512MiB --operations get
OBJECT_COUNT=20000 scripts/compare-peers catch-up seaweedfs
OBJECT_COUNT=150000 scripts/compare-peers catch-up epochstore-4
```

**Each measurement lasts about a second**, so a ratio near 1 shows no winner. All three stores replicate asynchronously, and a second site
may fall behind in so short a run. MinIO's small writes are limited by this disk: on tmpfs, one node took 15,700 PUTs of 4 KiB a second in a separate run.

## PUT and GET

Cells are the median and the range of successful requests per second. The stores took turns for three runs, or two where marked †. No request failed.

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

## Catch-up

Objects of 4 KiB are written while the second site is disconnected, and there is no user load afterwards. For SeaweedFS the time
runs from the start of `filer.sync` until the last object is readable on the second site. For epochstore it runs from
`dev fault heal-link` until the backlog is zero, reconnection included. A listing of the second site then found every object.

| One run each | Objects | Objects per second |
|---|---|---|
| SeaweedFS | 20,000 | 2,980 |
| epochstore, 4 nodes | 150,000 | 99,300 |

MinIO's replication was not timed.
