# Listings over millions of tombstones

## Problem

While the standby is down no tombstone is collected. A listing decoded every tombstone before its first key, on one of a node's
eight workers, so a few `max-keys=1` listings timed out and held up those of other buckets.

## Options

| Option | Result |
|---|---|
| Return an empty, truncated page | S3 allows it, but clients read an empty `max-keys=1` page as an empty prefix. Not built |
| Store tombstones under another row prefix | Two rows per delete and two lookups per miss, and no help with purged records that await their sweep. Not built |
| Stop after a bounded number of deleted records, and let the gateway continue | Built. Other listings get their turn, but each listing still reads everything |
| Cache the ranges that held only deleted records, and split a range when a key in it is created | Built. The work is done once per leader, and concurrent listings share it |

With 2 million tombstones on three nodes and 64 concurrent `max-keys=1` listings, on a saturated machine:

| Deleted records per request | First listings | Another bucket's listing meanwhile | Later listings |
|---|---|---|---|
| 16,384 | 0.51 s | 0.48 s | 6 to 8 ms |
| 4,096 (chosen) | 0.72 s | 0.30 s | 9 to 15 ms |

A cursor reads a snapshot, so a key can be created in a range before the cursor adds that range. The cache keeps the last 1,024
creations and applies them to a new range, and drops the range if there were more.

## Delete markers

A delete marker is a visible record, so that cache missed it, and it is never collected. A second cache of the same kind holds the ranges of keys whose current version has no content.
New content or the removal of a marker splits its range. Keeping the [summaries](version-summaries.md) of such keys under their own prefix was not built: the index would then skip their deletions instead, until a compaction.

| Fastest of three listings, 2 x 3 nodes, one run | 10,000 markers | 1,000,000 |
|---|---|---|
| Before | 11 ms | 1,383 ms |
| After | 4 ms | 5 ms |

The first listing after a change of leader still reads every marker, 4,096 per request. Concurrent first listings read the same ones and occupied every processor,
so the cursors of a shard now take turns on a long run. With 16 clients listing over 300,000 markers, that lowered another user's write p99 from 169 and 186 ms to 21 and 24 ms. Listings of live objects gave 14 to 21 ms.
