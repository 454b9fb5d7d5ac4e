# record3-01: a key with many deferred versions stalls its shard's drain on a slow link

- Class: HANG
- State: fixed
- Found by: an independent check of the clients' record
- Test: `TestManyVersionsOfOneKeyDrainOnASlowLink`, `TestWaitingVersionsShareOneOffer` and `TestWaitingVersionsShipOnceThePeerHasAHigherOne` (internal/replication)
- Cost: a version whose wait the peer's own write ends ships up to 20 s later, and only one transfer per key offers lower versions at a time

A key got 1,000 versions of 9 kB during an outage, and the newest 500 were deleted. After a failover, no version shipped in 425 s over a link of 500 kB/s,
and other objects of the shard waited too. Release 0cf10cc drained the same backlog in 15 s.

Each of the shard's 512 transfers offered the key's unit, continued with up to 1,024 lower versions, learned that it had to wait for the current version,
and began again within a second. These offers took no credits of the link, so the one body that all waited for queued behind them until it timed out.

The transfers of a key now share a throttle. They take credits for their units in turn, and only one at a time continues with lower versions.
An answer that a version waits also holds back the versions between it and the awaited one, until that has shipped. One of them asks again every 10 s.
A merge does what it did before.

The same drain now takes 35 s, and that of eight such keys at 2 MB/s takes 77 s. Both are still slower than in 0cf10cc, because each of a version's two or three offers carries up to 32 rows.
