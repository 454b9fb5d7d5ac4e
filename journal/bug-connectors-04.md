# connectors-04: after two failovers, a target's last event for a deleted object is its upload

- Class: WRONG
- State: fixed
- Found by: an independent test
- Test: `TestLastNotificationAfterTwoFailoversIsTheStateOfItsKey`, `TestQuickSwitchoversSendNoReconcileMessage` (test/scenario)
- Cost: if the previous primary has not logged its position, deliveries wait for it for up to 5 s, and then begin with a Reconcile message

100 objects shipped from a to b without the delivery position that follows them. The link was cut, and they were deleted on a. After a failover to b and one back to a, each key's events were `Put, Delete, Put`, with no Reconcile message (3 of 3 runs).

**Cause.** Each cluster resumes from its own stored `Delivery`. Cluster a continues after the deletes, although b has repeated the uploads in the epoch between. It could detect that, because `Delivery.Epoch` precedes an epoch of the other cluster.

**Fix.** A subscription whose position precedes an epoch of the peer waits for the peer's `Delivery`, from which it repeats everything that the peer lacked. If none arrives, it sends `epochstore:Reconcile`.
A new primary also logs an inherited position if its own feed is empty, so that its successor sends no needless message.

**Rejected, by argument.** Repeating the events from the last position that the peer has acknowledged. The peer resumes at a page, which can also hold changes from before that position, and it delivers its own edits of stale content.
So the repetition would have to start at what the peer had merged by that page, which only its `Delivery` says.
