# drain-04: a version that keeps being replaced never ships

- Class: HANG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestVersionThatKeepsBeingReplacedShips` (internal/replication)
- Cost: applies from cluster version 3; the standby can show a version of such a key after its removal on the primary, as it does overwritten content

Each upload was followed by the removal of the previous version, which cancelled that version's transfer. If a transfer took longer than the interval, none ended.

After one such cancellation, the next transfer of a current version is pinned. It survives the removal as long as a higher version is current,
and the sender withholds the tombstone until the transfer has ended. The version arrives with its last metadata. An object has at most one pin.
