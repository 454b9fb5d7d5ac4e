# units-06: a self-copy that keeps being replaced does not ship during a drain

- Class: HANG
- State: open
- Found by: a review of the key units
- Test: `TestSelfCopyThatKeepsBeingReplacedShipsDuringADrain` (internal/replication)
- Cost: none
- Known issue: While an epoch is undrained, a versioned key that is copied onto itself and has its previous version removed, again and again and faster than its body ships, does not ship, and can keep that epoch undrained. Pause the copies or upload the key.

Each removal cancels a transfer, as in [drain-04](bug-drain-04.md), and a self-copy of an earlier epoch's content is never pinned.
A cycle with an upload has no such copy, because the copy of an upload of the current epoch is an ordinary version.
On real processes with a link of 100 KB/s, after a failover and a failback, the earlier epoch stayed undrained through 232 cycles in 50 s. It drained after they stopped.

By reading, pinning alone cannot help. Each such copy writes a key edit, and a unit with a later key edit must carry the pinned version's removal
([fix3-03](bug-fix3-03.md)). Withholding the later key edits too would delay revocations. No fix was attempted.

By reading, such a drain counts as stalled, so since [drain-K21](bug-drain-K21.md) it no longer holds up the deletion of other buckets or the expiry of other keys.
