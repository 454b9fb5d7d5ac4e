# fix3-02: an inline version that keeps being replaced never ships

- Class: HANG
- State: fixed
- Found by: an independent test of the fixes
- Test: `TestInlineVersionReplacedWithinRoundTripShips` (internal/replication)
- Cost: up to 8 MiB of pinned bodies per shard; the cost of drain-04 now also applies to bodies of 8 KiB to 1 MiB

The fix of drain-04 pinned only content with chunks, and only after the first offer. A removal frees an inline body at once. If the version lived for less
than a round trip, its shipment found only a tombstone.

A version is now pinned before its first offer, and the shipment holds its inline body. If the peer asks for a version that was replaced during the round trip,
the sender promotes the current one instead.

With 40 ms between the clusters, the standby showed 372 of 2,504 uploads of 20 kB in 75 s, and 40 of 145 of 900 kB at 1 MB/s. Before, it showed none.
