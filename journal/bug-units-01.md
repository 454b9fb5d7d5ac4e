# units-01: versions that wait for one unshippable version block their shard's other bodies

- Class: HANG
- State: fixed
- Found by: a review of the key units
- Test: `TestWaitingVersionsLeaveSlotsForOtherKeys` (internal/replication)
- Cost: while all shipment slots are taken, a waiting record repeats its offer after up to 10 s instead of 1 s

A version that waited for another one kept its shipment slot. With 513 of them and a current version that could not ship, another key's body had not shipped after 3 minutes of virtual time.

After about a second, such a version now releases its slot if none is free, and retries like a failed shipment. The node's limit of 8,192 retrying entries still applies.
