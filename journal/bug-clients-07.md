# clients-07: HAProxy refuses writes just after the primary dies

- Class: HANG
- State: fixed
- Found by: an independent test
- Test: `TestWriteIsHeldAfterItFindsEveryNodeDead` (internal/deploy)
- Cost: that of clients-01

A request was held only if the nodes were already marked down. One that finds every node dead is now held too. No rerun of the original case is recorded.
