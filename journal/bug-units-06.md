# units-06: a self-copy that keeps being replaced does not ship during a drain

- Class: HANG
- State: fixed
- Found by: a review of the key units
- Test: `TestSelfCopyThatKeepsBeingReplacedShipsDuringADrain` (internal/replication); `TestPullEndsTheRefusalsOfItsKey` (test/simulation)
- Cost: applies from cluster version 4; the 33rd self-copy of one unsettled, versioned key in an epoch gets 503

Each removal cancels a transfer, as in [drain-04](bug-drain-04.md), and a self-copy of an earlier epoch's content is never pinned.
A cycle with an upload has no such copy, because the copy of an upload of the current epoch is an ordinary version.
On real processes with a link of 100 KB/s, after a failover and a failback, the earlier epoch stayed undrained through 232 cycles in 50 s. It drained after they stopped.

By reading, pinning alone cannot help. Each such copy writes a key edit, and a unit with a later key edit must carry the pinned version's removal
([fix3-03](bug-fix3-03.md)). Withholding the later key edits too would delay revocations. No fix was attempted.

By reading, such a drain counts as stalled, so since [drain-K21](bug-drain-K21.md) it no longer holds up the deletion of other buckets or the expiry of other keys.

**Fix.** The self-copy of a settled key is an ordinary version, which can be pinned. A key that is unsettled admits only 32 copies. See [limits on an unsettled key](unsettled-limits.md).

A simulation with a failback, a round trip of 0.4 s and bodies of 64 KiB and 1 MiB ended its drain without this fix too, so it was dropped. The simulated link has no limit on its rate.
