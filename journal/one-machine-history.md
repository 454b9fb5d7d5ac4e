# Figures of earlier commits on one machine

[The manual](../docs/performance.md) has the current figures and the method. These are from the same kind of machine. Unless stated, the build is commit 7db8794.

Unless stated, the runs alternate with release 1.0.0 (63c24dd), in the order shown. The host was contended during the first run.
This machine's memory is backed on first use, so 54 GB were written to tmpfs and deleted before the series.

## Failback

```sh
epochstore bench failback --json
```

4 million changes to 2.24 million objects, 1 KiB bodies, 30,000 writes and 10,000 reads a second. Latencies are in milliseconds.
No run passed the latency gates, and no request failed. Release 1.2.0 (e19a6ed) and commit 648f2b3 ran alternately, three times each. The host was contended at first, and the first run of 1.2.0 timed out after 420 s. Only the later build encrypts its disks, and only its generators route to leaders.

| Build | Drain | Write p99 before | Write p99 during | Stale window |
|---|---|---|---|---|
| 1.2.0 | none, 21.0, 20.9 s | none, 17, 17 | none, 1,114, 606 | none, 1.4, 1.4 s |
| 648f2b3 | 21.7, 19.9, 18.9 s | 57, 16, 13 | 4,178, 3,441, 1,122 | 5.5, 2.4, 1.0 s |

A separate series compares 1.0.0 with commit 7db8794:

| Build | Drain | Write p50, p99 before | Write p50, p99 during | The median second's write p99 | Read p99 before, during | Stale window | Failed requests |
|---|---|---|---|---|---|---|---|
| 1.0.0 | 26.4 s | 7.7, 13 | 13, 31 | 30 | 3.6, 14 | no pulls | 0 |
| 7db8794 | 17.3 s | 6.1, 15 | 58, 700 | 140 | 7.8, 639 | 1.5 s | 0 |
| 1.0.0 | 22.0 s | 6.5, 11 | 10, 21 | 19 | 2.9, 8.1 | no pulls | 0 |
| 7db8794 | 14.4 s | 5.2, 10 | 36, 379 | 130 | 4.4, 340 | 1.4 s | 0 |
| 1.0.0 | 23.7 s | 6.4, 11 | 10, 23 | 20 | 2.9, 8.8 | no pulls | 0 |
| 7db8794 | 17.0 s | 5.0, 9.7 | 50, 414 | 136 | 4.8, 375 | 1.5 s | 0 |

Commit 7db8794 restarted in 1.4 to 1.7 s, 4% of its requests pulled their object, and its largest node used 531 MB (1.0.0: 486).

The p99 is set in the first two seconds, when 20 restarting nodes take the cores that serve the users. The benchmark of 1.0.0 eases that sharing in two ways that
that of 7db8794 does not: it starts the old primary's nodes 150 ms apart, and gives every node 3 ms of timer slack.
Without both, 1.0.0 took 40.8 s with a write p99 of 508 ms (one run on a busy host, without the final check).

## Steady load

```sh
epochstore bench steady --duration 10s --hot-keys 100000 --json
```

60,000 writes of 4 KiB a second are offered, with one read for every three. No request failed. The longer the queues, the cheaper a write.

| Build, three runs | Server CPU per write | Write p50 | Write p99 | Replication lag p99 |
|---|---|---|---|---|
| 1.0.0 | 337, 339, 339 µs | 18, 16, 17 ms | 159, 39, 44 ms | 0.23, 0.18, 0.18 s |
| 7db8794 | 387, 388, 388 µs | 897, 782, 475 ms | 1,106, 1,319, 991 ms | 0.28, 0.28, 0.30 s |

In a profile, the two builds spend the same on requests and on applying them. The difference is in the Go runtime's monitor thread and thread switches, which timer slack reduces.

## Index

These benchmarks run one node's six shards on a real store, without Raft. CPU time includes flushes and compactions. They ran at commit 7f56103 or shortly
before, with `GOMAXPROCS=3`, on a 32-vCPU AMD EPYC machine that other work saturated, which inflates CPU times.

```sh
go test ./internal/shard -run '^$' -bench Apply/merge -benchtime 800x
go test ./internal/shard -run '^$' -bench Apply/merge -benchtime 800x -timeout 1h -record-count 60000000 -store-directory DIRECTORY
```

The second command first fills 9 GB, which later runs reuse. The other benchmarks are `Apply/leader`, `Apply/follower`, `Apply/archive`, `GetOldRecord`, `Restart`, `ListAlbum`, `ScanRecords` and `ReadBacklog`.

| Records | 750,000 | 60 million |
|---|---|---|
| CPU per merged change, three runs of a million changes | 7.8 to 9.2 µs | 9.6 to 10.7 µs |
| One run of 3.8 million, with `-change-rate 40000` | 11.7 µs | 15.2 µs |
| One run in which 23% of the changes are to old objects | 12.1 µs | 22.2 µs |
| One run with `-uncached`, which keeps evicting the index from the page cache | | 20.6 µs |
| CPU to read an old record, with a cold processor cache | 27 µs | 58 to 63 µs |
| Peak memory; the large store ran with `GOMEMLIMIT=704MiB`, as a node does | 449 MiB | 833 MiB |
| Opening the store, CPU | under 0.05 s | 1.1 to 1.6 s |
| Index per record | | 144 bytes |

A million changes include hardly any compaction, so sustained writes to a large index [cost more](index-lookups.md).

### A large index

These are single runs of 2 x 3 node processes on that machine, each node with a copy of the large store, which was in the page cache. The drain had 150,000 changes in a new bucket.

| Records per node at the start | None | 61 million |
|---|---|---|
| Restart of a killed cluster | 0.7 s | 2.4 s |
| The rest of the drain | 1.2 s | 1.6 s |
| Server CPU above the baseline, restart included | 6.2 s | 11.3 s |
| Peak node memory | 215 MB | 698 MB |
| `verify` | | 134 s |

## Album listings

The 40 node processes of one cluster listed 1,000 albums of 50 objects in an open loop, with the standby stopped. Other work saturated the machine, so the
rates show the behavior past the limit and not a capacity. [`bench list`](../docs/benchmarks.md#listings) sends the same requests.

| Offered listings a second | Answered | Server CPU per answer |
|---|---|---|
| 1,500 through two nodes, four runs | All | 1.1 to 1.6 ms |
| 16,000 through eight nodes, three runs | 2,800 to 7,200 a second | 0.64 to 0.81 ms |

One shard's part of a listing takes 13 to 16 µs of CPU at 750,000 records a node: `CGO_ENABLED=0 go test ./internal/shard -run '^$' -bench ListAlbum`.

## Purges and tombstones

These are single runs of S3 requests against `epochstore dev up --nodes 3`, at commit 9b6727e or shortly before, while other work
saturated the machine. `go test ./internal/shard -run '^$' -bench PendingPrefixes` measures a shard alone.

| Case | Result |
|---|---|
| Purge of a prefix with 300,000 objects | 11 ms |
| 100,000 purges from 96 clients, link cut | p99 66 ms, maximum 150 ms |
| Median PUT before, and with those 100,000 pending (three runs each) | 7.1 to 8.6 ms; 7.7 to 9.8 ms |
| Median GET, likewise | 0.60 to 0.77 ms; 0.69 to 0.75 ms |
| Median page of 100 keys, likewise | 3.1 to 3.6 ms; 5.2 ms directly after the purges, then 2.0 to 2.3 ms |
| 64 concurrent `max-keys=1` listings over 2 million tombstones, standby down | 0.72 s the first time, then 9 to 15 ms |
| Another bucket's listing at the same time | 0.30 s the first time, then 3 to 4 ms |

## Commit 8653a32 against earlier builds

The runs alternated, with the final check and no violation.

### Failback with 2 x 20 nodes

```sh
epochstore bench failback --json
```

The backlog is 4 million changes to 2.23 million objects, with bodies of 1 KiB. Users send 30,000 writes and 10,000 reads a second. No request failed.

**The goal is 15 s with a write p99 under 100 ms, and both are missed.** The drain is faster than that of release 1.2.0, but users wait longer during it.

| | 8653a32 | 1.2.0 (e19a6ed) |
|---|---|---|
| Drain, s | 17.5, 15.6, 18.5 | 25.7, 24.4, 22.2 |
| Deletes and ACL changes durable, s | 6.2, 5.7, 5.9 | At the drain's end |
| Stale window, s | 1.1, 1.4, 6.2 | 1.5, 1.5, 1.3 |
| Write p99 before | 15, 14, 13 | 18, 21, 20 |
| Write p50 during | 717, 848, 659 | 373, 582, 129 |
| Write p99 during | 1,434, 1,401, 1,294 | 856, 1,008, 778 |
| Read p99 during | 1,303, 1,294, 1,180 | 831, 975, 774 |
| Server CPU per write before, µs | 480, 467, 465 | 658, 648, 676 |
| Largest node's memory, MB | 690, 689, 704 | 558, 563, 537 |

In the run with a stale window of 6.2 s, six reads were stale after an incomplete [pull](../docs/guarantees.md#pulls).

#### Against the first working version

```sh
epochstore bench failback --backlog 1000000 --json
```

Commit 22c0b26 drains at a fixed rate and has no pulls, so its reads can be stale for the whole drain. No request failed.

| | 8653a32 | 22c0b26 |
|---|---|---|
| Drain, s | 8.0, 6.1, 7.1 | 9.9, 9.9, 9.8 |
| Deletes and ACL changes durable, s | 3.5, 3.1, 3.7 | At the drain's end |
| Write p99 before | 26, 23, 48 | 32, 24, 40 |
| Write p99 during | 1,524, 1,188, 909 | 338, 383, 590 |

### Failback with 2 x 3 nodes

```sh
epochstore bench failback --nodes 3 --backlog 1200000 --rate 4500 --body-size 4096 --link-delay 40ms --json
```

**The goal is 9 s within the latency gates, and both are missed.** The shared disk limits this drain, and the runs show no difference in its duration. No request failed.

| | 8653a32 | 1.2.0 (e19a6ed) |
|---|---|---|
| Drain, s | 17.2, 14.9, 9.2 | 17.4, 11.7, 15.4 |
| Deletes and ACL changes durable, s | 1.8, 1.7, 1.6 | At the drain's end |
| Stale window, s | 0.5, 0.5, 0.4 | 0.5, 0.6, 0.5 |
| Write p99 before | 6, 6, 6 | 16, 6, 6 |
| Write p99 during | 152, 145, 63 | 141, 187, 200 |
| Read p99 during | 55, 53, 59 | 177, 71, 167 |
| Largest node's memory, MB | 753, 750, 747 | 593, 559, 600 |

The host was contended during the first run of 1.2.0.
