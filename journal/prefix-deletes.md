# Prefix deletes

## Problem

An account that is purged on the new primary came back when the old primary drained, because a listing cannot show unshipped
keys. The delete must cover keys that the shard has never seen. Every shard gets every prefix tombstone, and none is collected
while the standby is down, so each read and write must find the covering ones among perhaps 100,000.

## Options

| Option | Result |
|---|---|
| An immutable radix tree in memory | Gives readers snapshots for free, but memory and restart time grow with the outage. Not built |
| A lookup for every prefix of the key | Up to 1,024 lookups per request. Not built |
| Rows, looked up only at the lengths that occur, and only if the key's byte there ends some prefix | Built. With 100,000 unswept tombstones a shard's read takes 8 µs against 2.3, and a write 13 against 9 (`BenchmarkPendingPrefixes`) |
| The same, but a stored row is checked only against unswept tombstones | Added after the measurement below |

A prefix tombstone is an ordinary record in a namespace of its own, so the dirty list, the pipelines, rebuilds and collection needed
no special case.

The first version made listings merge all prefix tombstones. With 33 of them between two keys and the link cut, a page of 100
took 4.3 and 5.5 ms against 2.1 and 3.0, for as long as the outage lasted. A swept tombstone is already in every row, so listings
now read the sweeps' progress rows. The page takes 2.0 and 2.3 ms once the sweep has ended, and still 5.2 ms just before.

## The sweep

The model allows the sweep to remove any clean record. Whether a record is clean is hard to tell from its row, because a deferred
entry lies below the head of the dirty list. Early removal would also make `verify` report a missing object until the prefix
tombstone has shipped. So the sweep removes a record only at or below the stable version, and otherwise stores a tombstone. That
frees the body just as early. It costs one tombstone per object while the standby is down.

A reader that looks for prefix tombstones after it has read the record can miss both the sweep and the collected tombstone. All
readers therefore look first, and a scan opens that iterator first.

Offers apply prefix tombstones too, which the model does not require. Otherwise an object that was uploaded and purged on the old
primary would be public on the new one between the two offers.

All figures are from 2 x 3 nodes on a 32-core machine that other work kept saturated.
