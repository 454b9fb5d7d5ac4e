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

## Without a scan

At the size of the [sizing example](../docs/sizing.md) the scan takes too long to follow each drain. We first looked for a way to list the keys that have changed since the last agreement.

| Option | Result |
|---|---|
| Keep the pages of the dirty list | They hold names, which erasure would have to rewrite, and they grow until someone runs `verify`. Not built |
| A block property with the highest version of its rows | Every compaction decodes each record, and a lost delete leaves no row once its tombstone is collected. Not built |
| An index of records by version | Two more rows for each write. Not built |
| One sum of record hashes per shard, updated by each write | Built, as `verify --quick` |

The sums never agree under load, which is why the first table rejects them. But a key whose change is in flight will change on the receiver within a round. So both leaders record the keys that change, with their previous hashes,
until each has shipped what it had at the start. The sums at the start must then agree without those keys, which are judged one by one. No snapshot is held, and no state of an earlier run is needed.

A sum names no key, so a shard that differs is scanned. The mode trusts the sum, and misses a row that is damaged afterwards. A write hashes its old and its new record, whose cost was not measured alone.

| After a drain, without load, 2 x 3 nodes, one run each | 340,000 records | 3,040,000 |
|---|---|---|
| `verify` | 0.6 s | 5.2 s |
| `verify --quick` | 0.02 s | 0.02 s |
