# Space and repair

These figures come from the [one machine](one-machine.md), with the data in memory (tmpfs), and from a simulation. Each is a single run.
[Sizing](../../docs/sizing.md) extrapolates them.

| Goal | Result | Status |
|---|---|---|
| 1.6 bytes of disk per live byte after `compact`, and 2.0 under churn | 1.45; 1.81 to 1.84 | Met |
| No body is lost with a disk, a node or a failure domain, under load or during a drain | None in seven runs | Met |
| Users do not notice a repair | The p99 of a typical second rose by up to 32 ms, and that of the worst to 537 ms | Missed |
| A lost node is rebuilt 5x as fast as one node can receive | Simulated: 3.7x to 4.4x with users, and 4.95x without | Missed |

## Space under churn

```sh
go test ./test/storage -run '^$' -bench SpaceUnderChurn -benchtime 1x -v
```

Ten nodes in five failure domains hold 16,000 photos, or 2.4 GB. Random ones are overwritten for three minutes, 8,000 a minute. To fit that size,
segments and packs have 8 MiB and `pack_age_seconds` is 2. The build is 240dcda, and the figures are for one cluster.

| Bytes | Under churn | After `compact` |
|---|---|---|
| In all files, per live byte | 1.81 to 1.84 | 1.45 |
| In packs, per live byte | 1.67 to 1.70 | |
| Written to logs, per uploaded byte | 3.0 | |
| Written to pack disks, per uploaded byte, once reclaiming runs | 3.2 to 3.3 | |

So the write amplification is 6.2, without the index. It is 4.4 by calculation if nothing is deleted, and a body over 1 MiB skips the logs' 3.

## Losing a disk, a node or a failure domain

```sh
TMPDIR=/dev/shm scripts/measure-repair node drain    # disk, node or domain; steady or drain
```

2 x 10 nodes in five failure domains, with two pack disks each, share 14 cores with the load generator. The primary has 1.9 GB of fragments and takes
200 writes a second of [real sizes](../../docs/benchmarks.md#traffic). Packs have 16 MiB, and the pack age and the repair delay are 5 s. In a drain run, the loss hits the
new primary 15 s after the old one restarts. Unless stated, the build is shortly before ff5384f.

Latencies are the p99 of each second in milliseconds, as the median and (the maximum). Each pair is the 10 s before the loss, and the time until full strength.

| Load | Destroyed | Fragments lost | Until full strength | Write p99 | Read p99 |
|---|---|---|---|---|---|
| Steady | Disk | 99 MB | 1.8 s | 10 (21), 16 (28) | 8 (18), 16 (17) |
| Steady | Node | 193 MB | 10.6 s | 13 (34), 26 (537) | 8 (12), 30 (111) |
| Steady | Node, at 12b64c9 | 197 MB | 12.1 s | 11 (14), 43 (324) | 7 (12), 34 (105) |
| Steady | Domain | 398 MB | 10.1 s | 11 (72), 20 (406) | 9 (76), 20 (537) |
| Drain | Disk | 94 MB | 2.9 s | 9 (16), 13 (29) | 7 (14), 8 (23) |
| Drain | Node | 186 MB | 9.8 s | 9 (13), 11 (251) | 7 (10), 7 (50) |
| Drain | Domain | 378 MB | 10.3 s | 9 (10), 16 (518) | 7 (11), 15 (510) |

After each run, the clients' checker found no violation and `verify --bodies` read every body of both clusters. No surviving node answered with an error or
a refusal. The clients have no load balancer, so their requests to destroyed nodes failed.

The time for a node or a domain includes the repair delay, and its latencies include the elections. Nine nodes cannot hold 7 + 3, so those runs encode every pack anew.

## Repair rate on 40 nodes

With 7 + 3, each rebuilt byte crosses the network seven times. In five failure domains, 32 nodes receive six of those bytes, so the limit is 5.3 times what one node can receive.

```sh
go test ./internal/pack/packstore -run RepairRate -v -repair-nodes 40
```

This runs the pack stores and schedulers of 40 nodes in virtual time, at 12b64c9. **It is a model:** only the network takes time, there is no Raft, and users send almost no bytes.
The last column is the round trip of a small request during the repair.

| A node's interface | Round trip | Users | Rebuilt | Times one interface | Request p50, p99 |
|---|---|---|---|---|---|
| 240 MB/s | 2.5 ms | No | 1,188 MB/s | 4.95 | |
| 240 MB/s | 2.5 ms | Yes | 891 MB/s | 3.7 | 4.4, 10.9 ms |
| 1,250 MB/s | 0.2 ms | Yes | 5,451 MB/s | 4.4 | 1.4, 4.1 ms |

The one repair [on separate machines](separate-machines.md#space-and-repair) ran an earlier build and reached 0.6x. On one machine, the
earlier repair (374cebd) took 11.4 s for a node, so only the simulation shows a gain. No repair has been measured on spinning disks.
