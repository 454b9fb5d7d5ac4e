# Comparing the clusters while they change

## Problem

Under load the clusters never hold the same records: every shard has changes in flight, the two sides are read at
different times, and tombstones are collected at different times. `verify` must still report exactly the differences
that replication will not remove, and must not succeed while an old backlog is unshipped.

## Options

| Option | Result |
|---|---|
| One digest per shard | Differs on every shard under load, and names no key. Not built |
| Digest only records at or below the shipped version | A key rewritten between the two scans is in one digest and not in the other, so digests still differ. Not built |
| A Merkle tree maintained at apply | Costs every write on all six replicas, and trusts the tree rather than the rows. Not built |
| Digests of ranges, partitioned by hash, then a judgement per key | Built |

Each request scans up to 32,768 records into 2,048 digests. Only partitions that differ are listed, so a hot key costs
about 16 record summaries. A register differs only if its higher version is at or below a version read before the scans:
the issuer's shipped version (`diverged`) or its last issued version (`unshipped`).

The rule with the shipped version alone was not enough: with the link cut, every unshipped change would be excused and
`verify` would succeed on clusters that plainly differ. It also has one false positive. An object can be deleted, and
its tombstone collected, between the reads of the two clusters, which looks like a lost record. A second reading of both
removes it, because a tombstone is collected only after both clusters have merged it.

The judgement per key was not enough either. A record keeps only its latest version, so a key that was written before and again
during the command was excused as a later change. With the link cut and one such key, `verify` printed "1 objects in a, 0 in b" and
"The clusters agree". It now also requires every shard's shipped version to reach the version at which it started.

## Measured

2 x 10 nodes, 20 shards, 567,045 objects per cluster, just after a drain and on a shared machine: 1.2 s, with 0.24 s
of CPU in the command. This is one run.

2 x 3 nodes, 6 shards, 61 million objects per cluster, on a saturated machine: 134 s, and about 70 s of CPU on each node. Four shards at a time would leave most of
a large cluster idle, so the concurrency is now a quarter of the deployment's nodes.
