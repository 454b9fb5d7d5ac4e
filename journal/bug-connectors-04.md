# connectors-04: after two failovers, a target's last event for a deleted object is its upload

- Class: WRONG
- State: open
- Found by: an independent test
- Test: `TestLastNotificationAfterTwoFailoversIsTheStateOfItsKey` (test/scenario)
- Cost: none
- Known issue: After a failover and a failback while the link is cut, a target can receive an object's upload again after its delete, and no later event. A consumer is safe if it keeps the `sequencer` of deleted keys, or reads `?changes`.

100 objects shipped from a to b without the delivery position that follows them. The link was cut, and they were deleted on a. After a failover to b and one back to a, each key's events were `Put, Delete, Put`, with no Reconcile message (3 of 3 runs).

**Cause.** Each cluster resumes from its own stored `Delivery`. Cluster a continues after the deletes, although b has repeated the uploads in the epoch between. It could detect that, because `Delivery.Epoch` precedes an epoch of the other cluster.

No fix was attempted.
