# clients-02: HAProxy delivers abandoned writes in the next epoch

- Class: LOSS
- State: fixed
- Found by: an independent test
- Test: `TestAbandonedWriteIsNotDelivered` (internal/deploy)
- Cost: that of clients-01

Writes that were held during a failover were delivered after their clients had gone, over later ones. The proxy now drops them. A node's own hold has the same mistake: [core-01](bug-core-01.md). No rerun of the original case is recorded.
