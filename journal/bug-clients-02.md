# clients-02: HAProxy delivered abandoned writes in the next epoch

- Class: LOSS
- State: fixed
- Found by: an independent test of the clients
- Test: `TestAbandonedWriteIsNotDelivered` (internal/deploy)
- Cost: see [apps-01](bug-apps-01.md)

Writes whose clients had timed out during a failover superseded 28 and 32 of 60 later acknowledged writes. HAProxy forwarded every held request.

`option abortonclose` drops a held request whose connection has closed. A body that exceeds HAProxy's buffer can hide the close, so the node checks such a request ([apps-01](bug-apps-01.md)). A client that vanishes without closing its connection cannot be told from one that waits. [core-01](bug-core-01.md) is the same mistake in the node.

Its case passes: all 60 acknowledged writes hold.
