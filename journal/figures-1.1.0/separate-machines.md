# Performance on separate machines

These are runs of the [benchmarks](../../docs/benchmarks.md) with three replicas, fsync, signatures and TLS between nodes. No completed check found a violation.
A range covers every completed run, and the [journal](../separate-machines.md) also lists those that did not complete. Release 1.0.0 is commit 63c24dd.
Latencies are in milliseconds, and a pair such as "23, 34" is the p99 before and during a drain.

Only the slice at b80bac3 has the current pulls and [scheduler](../../docs/scheduler.md), and it lacks [later fixes of the windows](../drain-rate.md#the-last-slice).
The other runs also predate the current repair and listing code.

| Target | Result | Status |
|---|---|---|
| [20 million changes](#failback) drain in 30 s under 60,000 writes/s, within the latency gates | 69 s, with a write p99 of 37, 61. Release 1.0.0 took 131 s. The latest slice took 40 s | Missed |
| Reads are current 5 s after the old primary restarts | 0.9 s on the latest slice | Met there; not repeated at full scale |
| [Real sizes](#real-sizes-on-a-capped-link) drain within 1.1x of bytes / link rate, within the gates | On a slice, 1.11x with one cap and 1.6 to 1.7x with a cap for each node; gates missed | Missed |
| Deletes and ACL changes are durable in 10 s, whatever is queued | 9.5 to 12.7 s on a slice | Met in one run of three |
| The median write takes at most a read, a round trip and 2 ms | 4.2 to 9.7 ms more than a read, where the limit is 4 to 5 | Borderline in five runs of eight, missed in the rest |
| [20,000 writes/s of real sizes](#steady-load), with no failure and a p99 under 250 ms | 7 failures; 537 ms | Missed |
| [A failed or slow node](#a-failed-or-slow-node) fails no other request and holds none for 1 s; p99 within 2x after 5 s | None failed; 868 ms; one run of ten exceeded 2x | Met, except in that run |
| A slow node lengthens a drain by at most 1.2x | 1.21x on a slice | Missed |
| [Writable](#failover-and-switchover) 5 s after `failover`, or 10 s with no operator; a switchover holds no request for 1 s | 2.9 s; 9.2 s; 415 ms | Met |
| [1.6 bytes of disk](#space-and-repair) per live byte after `compact` | 1.45 | Met |
| A lost node is rebuilt 5x as fast as one node can receive | 0.6x, under load | Missed |
| 30,000 [album listings](#listings) a second | 10,000 succeed; at 30,000, four in five are refused | Missed |

## Machines

| Setting | Nodes | Load generators | Peak load |
|---|---|---|---|
| Full scale | 2 x 40 | 16 | 60,000 writes/s |
| Slice | 2 x 5 | 2 | 7,500 writes/s, the same per node |

Each node has its own virtual machine with 8 cores, 32 GiB and one virtual disk, in five failure domains. The round trip between the clusters is 40 ms.

The machines are much slower than a data centre's. Traffic passes through user-space tunnels that use a node's cores, and a round trip inside a cluster
takes 2 to 3 ms when idle. Plain TCP among five machines carries 150 to 300 MB/s into each, 240 on average.
Processors differ by up to a factor of two, and speeds vary between runs. **Steal** is the share of a machine's 8 cores that its host
withheld, for the worst machine of the new primary. Eight slices ran at once, and the two builds swapped slices between rounds.

## Failback

```sh
epochstore bench failback --config epochstore.toml --generators ... --backlog 20000000 --rate 60000 --body-size 4096 --concurrency 1024 --baseline 10s
```

That is 11.2 million objects and 36 GB, and a slice drains an eighth of it. No request failed during a drain. The p99 during a drain leaves out
the 2 to 3% of requests that [pulled](../../docs/guarantees.md#pulls) their object.

| Setting | Commit | Steal | Drain | Write p99 | Read p99 | Pulled p99 | Stale window |
|---|---|---|---|---|---|---|---|
| Slice | b80bac3 | See below | **39.9 s** | 34, 60 | 33, 51 | 144 | 0.9 s |
| Full scale | d431760 | 21% | **69.0 s** | 37, 61 | 28, 37 | 140 | 44 s |
| Slice | 4153aa2 | 6% | 43.6 s | 23, 34 | 19, 24 | 140 | 1.8 s |
| Slice | 4153aa2 | 14% | 45.8 s | 35, 35 | 27, 24 | 141 | 31 s |
| Slice | 4153aa2 | 13% | 48.3 s | 35, 37 | 27, 25 | 158 | 1.5 s |
| Slice | 4153aa2 | 16% | 54.7 s | 33, 42 | 23, 29 | 146 | 29 s |
| Slice | 4153aa2 | 16% | 78.0 s | 35, 47 | 30, 36 | 130 | 48 s |
| The same five slices | 1.0.0 | 7 to 21% | 69 to 119 s | 30 to 40, 40 to 149 | 15 to 19, 15 to 49 | | |

In the run at b80bac3, one of the five receiving machines lost 43% of the processor time that it asked for, and was not marked slow. The drain began at 62,000 objects a second,
which would take 23 s, and had shipped 90% after 29 s. Between these commits, [six slices](../scheduler.md#the-limit-on-garbage) took 40 to 78 s, and the [journal](../drain-rate.md) has later experiments.

The full-scale run checked 68 million requests, and 15.8 million keys on both clusters. It had drained 90% after about 47 s. Release 1.0.0 took 131 s there, with a
write p99 of 105, 485, in an earlier run on other machines of the same kind.

A second full-scale run [failed before its drain](../separate-machines.md#a-run-that-failed). While 16,384 closed-loop clients built the backlog, one write was refused 100 times in a row.

The slices of 45.8 and 48.3 s passed the gates for writes and reads. Every run missed the gate for pulled requests, which was 69 to 116 ms on the slices.
A node's memory peaked at 740 MB at full scale, 870 to 920 MB on the slices at 4153aa2 and 710 MB on the latest, against 530 to 550 MB for 1.0.0.

### Where a write waits

`epochstore_write_stage_seconds` of the new primary in the slice of 43.6 s, as p50 / p99:

| Stage | Before the drain | During it | Lower bound |
|---|---|---|---|
| Send: gateway to leader and back | 2.9 / 8.7 | 3.7 / 12.5 | One round trip |
| Proposal queue | 0.6 / 5.7 | 1.1 / 8.3 | 0 |
| Replication, including the sync | 4.0 / 9.4 | 5.4 / 13.8 | One round trip and one sync |
| Sync | 1.0 / 4.6 | 1.2 / 5.7 | |
| Apply | 0.2 / 0.7 | 0.3 / 2.9 | |

### Bytes per drained byte

These are the new primary's interface and disk counters over one drain on a slice, less the baseline's rates. Five nodes use a 3 + 2 code.

| | 4153aa2 | Bound for 3 + 2 | 1.0.0 | Bound for three copies |
|---|---|---|---|---|
| Written to disk | 2.2 | 1.67 | 3.7 | 3 |
| Received, including the link | 2.6 | 2.33 | 3.2 | 3 |
| Sent, including users' writes to the standby | 1.7 | 1.33 | 2.4 | 2 |

Under 300 writes/s the new primary sent 1.5 bytes per drained byte, and the old primary 1.1.

### Other loads

One run each on a slice at 4153aa2, with the settings above except as stated. No request failed.

| Load | Changes | Drain | Write p99 | Read p99 | Gates missed |
|---|---|---|---|---|---|
| 300 writes/s | 1 million | 15.1 s | 18, 21 | 16, 20 | None |
| 15,000 writes/s, twice the peak | 1 million | 18.9 s | 30, 37 | 19, 23 | Pulls |
| 64-byte bodies (58292ec) | 1 million | 6.2 s | 21, 36 | 13, 18 | Writes, pulls |
| Real sizes at 400 writes/s (58292ec); p99 under 1 MB | 40,000 | 24.2 s | 48, 55 | 38, 45 | 50 ms, pulls |
| Each node limited to 2 cores | 1 million | 23.9 s | 26, 51 | 20, 34 | Writes, reads, 50 ms, pulls |
| The new primary's disks capped at 150 MiB/s and 500 operations/s | 1 million | 38.2 s | 109, 179 | 20, 22 | Writes, 50 ms |
| No delay added to the link | 2.5 million | 71.6 s | 29, 49 | 25, 38 | Writes, reads, pulls |
| A link of 150 ms | 2.5 million | 54.4 s | 30, 32 | 25, 24 | Pulls, the new primary's peak backlog |
| `index_memory_bytes` of 16 MiB | 2.5 million | 55.2 s | 24, 71 | 20, 36 | Writes, reads, 50 ms, pulls |
| `settings --min-drain-rate 20000` | 2.5 million | 32.9 s | 31, 50 | 32, 35 | Writes, pulls |

## Real sizes on a capped link

`--backlog 40000 --rate 400 --real-sizes --concurrency 64` on a slice. The 2.5 GB that nothing supersedes need 50 s at the link's 50 MB/s, and users upload at about 60% of that rate.
The p99 is for bodies under 1 MB. No request failed.

| Cap | Commit | Runs | Drain | Over bytes / link rate | Write p99 | Stale window |
|---|---|---|---|---|---|---|
| 50 MB/s for the cluster | 4153aa2 | 1 | 56.4 s | 1.11x | 44, 52 | 18 s |
| 10 MB/s for each node | 58292ec | 3 | 82 to 86 s | 1.6 to 1.7x | 36 to 91, 53 to 134 | 4.5 to 32 s |
| 10 MB/s for each node | 1.0.0 | 2 | 98 to 100 s | 2.0x | 108 to 112, 110 to 113 | |

With a cap for each node, the last 30 objects took 19 s, because a video can use only its own node's share of the link.

`--metadata-backlog 625000` queues deletes and ACL changes behind those bodies. With a cap for each node they were durable on the new primary after
**9.5, 11.6 and 12.7 s** at 58292ec, and after 17.0, 18.9 and 21.5 s with 1.0.0.

## Steady load

`bench steady`, on a slice except for the last row. The p99 is for bodies under 1 MB.

| Load | Commit | Runs | Write p50 | Read p50 | Write p99 | Failed requests | Server CPU per write |
|---|---|---|---|---|---|---|---|
| 7,500 writes/s of 4 KiB | 58292ec | 8 | 9.2 to 17.5 | 4.8 to 8.1 | 19 to 42 | 0 | 1.6 to 1.8 ms |
| | 1.0.0 | 4 | 11.6 to 16.1 | 4.2 to 5.5 | 28 to 34 | 0 | 1.3 to 1.4 ms |
| 2,500 writes/s of real sizes | 58292ec | 3 | 16 to 45 | 8 to 17 | 118 to 328 | 0 | 5.6 to 5.8 ms |
| | 1.0.0 | 3 | 47 to 92 | 17 to 23 | 1,139 to 6,062 | 0 to 7,247 | 5.3 to 5.8 ms |
| Full scale, 20,000 writes/s of real sizes | d431760 | 1 | 53 | 21 | 537 | 7 of 669,000 | 5.4 ms |

Real sizes ran for 25 s, which is less than the age at which bodies are packed. So these runs do not show that packing keeps up.
The full-scale run uploaded 1.5 GB/s, and its replication lag had a p99 of 14 s. Under 60,000 writes/s of 4 KiB that p99 is 180 to 230 ms.

With `bench s3` at full scale, 1,024 closed-loop clients uploaded 13,100 objects of 128 KiB a second. Each generator had a median of 37 to 45 ms and a p99 of 485 to 582 ms.
The tail is in replication: its mean ranged from 5 ms on one leader to 91 ms on another, while no node's mean sync exceeded 6 ms. The nodes received 110 to 230 MB/s, close to the network's limit.

## A failed or slow node

`bench steady --event` at the peak load. The figures cover the requests to other nodes, of which none failed. A node that is starved of CPU is stopped for 30 ms in every 45.

| Event | Setting | Runs | Longest request | Write p99 after 5 s, over the steady one | Longest request with 1.0.0 |
|---|---|---|---|---|---|
| Killed | Full scale, d431760 | 1 | 868 | 1.1x | |
| 30 ms of delay | Full scale, d431760 | 1 | 152 | 1.1x | |
| Killed | Slice, 58292ec | 3 | 675 to 741 | 0.9 to 1.4x | 917 and 1,220 |
| Paused | Slice, 58292ec | 3 | 651 to 745 | 1.1 to 1.2x | 1,073 |
| Starved of CPU | Slice, 58292ec | 2 | 72 to 80 | 1.4 to 2.05x | 146 |

With a starved node in the new primary, two slices drained in 55.0 and 94.7 s at 4153aa2. The second took 78.0 s without it, a ratio of 1.21, but its check did not complete.
The first has no run to compare with.

## Failover and switchover

`bench steady --event`, one run each at full scale under 60,000 writes/s, at d431760. The clients do not retry, so their requests fail until a failover ends.

| Event | First write of the new epoch | Failed requests | Longest request | Write p99 before |
|---|---|---|---|---|
| `switchover` | 1.5 s | 0 | 415 | 51 |
| `failover` | 2.9 s after the kill | 236,629 | 446 | 31 |
| `automatic-failover` | 9.2 s after the kill | 754,269 | 407 | 177 |

## Space and repair

One run at full scale, at d431760, with 41.9 GB of real sizes. After `compact`, the primary's data directories held **1.45 bytes per live byte**, of which packs were 1.43.

One node with 1.6 GB of fragments was then killed under 20,000 writes/s of 4 KiB, with `settings --repair-delay 5s`. Its 506 packs were at full strength 15.8 s later.
Without the delay, that is 150 MB/s of rebuilt fragments. No request to another node failed. The write p99 was 24 before and 30 from the 5th to the 25th second, and the read p99 18 and 20.
The store is small, so the start and the end of the repair lower that rate.

## Listings

`bench list --albums 200000 --rate 5000 --shapes album --list-rates 10000,30000`, which is 10 million objects. One run at full scale, at d431760. No page was wrong, and no write failed.

| Offered listings/s | Answered/s | p50 | p99 | Refused with `SlowDown` | Write p99 | Busy server cores |
|---|---|---|---|---|---|---|
| 10,000 | 9,981 | 29 | 60 | 0 | 35 | 106 |
| 30,000 | 5,902 | 590 | 741 | 81% | 53 | 169 |

## Power loss and clock skew

Two runs on a slice at 58292ec, with a capped link. A power loss drops the unsynced writes of a machine.

| Run | Faults | Requests checked | Acknowledged writes | Violations |
|---|---|---|---|---|
| `bench failback`, 1 million changes | During the drain, two nodes of the new primary lost power in turn, and then all five | 3,129,061 | 1,383,562 | 0 |
| `bench steady --event external` | The clocks of `a` were 30 s ahead. Two failovers with the link cut left two epochs undrained, and the primary lost power while both drained | 1,437,801 | 525,472 | 0 |

## Not measured

- A drain under a read-only load, which was run only [on one machine](loads.md).
- Full scale with a capped link, with `--min-drain-rate` or at 120,000 writes/s, and clusters of 10 and 20 nodes.
- A failover behind the load balancer, or with open multipart uploads.
- Cold reads, and real sizes on capped disks.
- The loss of a disk or a failure domain, a repair during a drain or without users, and space under churn.
- Growth. The journal has a table up to 100 million objects from before release 1.0.0.
