# operator-07: retained copies expired during the drain

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestRetentionStartsAfterTheDrain` (test/simulation)
- Cost: retained copies of every epoch stay for as long as any epoch is undrained

The period ran from a shard's last retained copy, so 12 of 12 copies were gone when a long drain ended.

A period now neither starts nor ends while an epoch is undrained, and one that the previous release started counts from the drain. The standby has no lease, so it reads the current configuration before it deletes.

Its case passes: 12 of 12 uploads can be restored.
