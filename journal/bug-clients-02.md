# clients-02: HAProxy delivered abandoned writes in the next epoch

- Class: LOSS
- State: fixed
- Found by: an independent test of the clients
- Test: `TestAbandonedWriteIsNotDelivered` (internal/deploy)
- Cost: a held write with more than about 30 kB of body gets 503 when the hold ends, which uses one of its client's retries

Writes whose clients had timed out during a failover superseded 28 and 32 of 60 later acknowledged writes. HAProxy forwarded every held request.

`option abortonclose` drops a held request whose connection has closed. A body that exceeds HAProxy's buffer can hide the close, so such a request gets 503 after the hold. A client that vanishes without closing its connection cannot be told from one that waits. [core-01](bug-core-01.md) is the same mistake in the node.

Its case passes: all 60 acknowledged writes hold.
