# backlog-01: the content pipeline deadlocks once 8,704 entries await a retry

- Class: HANG
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: `TestRefusedBacklogShipsAfterTheRetrySlotsRanOut`, `TestWaitingVersionsBeyondTheRetrySlotsBlockNoOtherKey` (internal/replication)
- Cost: 8 bytes of memory for each failed entry beyond 8,192 on a node

With 9,500 refused uploads, or 9,500 versions that waited for a large current one, the backlog never shipped after the fault had ended.

**Cause.** A failed shipment waited for a retry slot while it held one of the pipeline's slots, and a retrying one did the opposite.

**Fix.** Nothing waits for a retry slot. A shipment that finds none ends, and its position enters a queue that a goroutine of the pipeline goes through every second.
While the peer refuses such entries, new shipments are paced like retries. Both original cases pass on real processes.

**Rejected by reasoning.** Retrying in place, with the slot held, is shorter. But the version that the others wait for can itself need a slot after a transient error, which is the same deadlock.
One semaphore for all live shipments, taken first, cannot deadlock, but one key's versions would block every shard of the node.

**Other waits.** A shipment takes the token's lock, `chunkedTransfers`, the blob locks, a window, the key's `scanLock` and `offerLock`, and the link, in that order. The one inversion, an offer that
already has the link's credits, skips `offerLock`. A batch takes its window's slot and then a load slot. Semaphores outside `internal/replication` were not reviewed.

**Independent test.** A backlog of 635,000 entries, most of them refused by a full standby, shipped without a command once there was room.
