# apps-01: HAProxy holds an upload through a failover and then refuses it

- Class: PROMISE
- State: fixed
- Found by: an independent test of the clients
- Test: `TestLargeHeldWriteIsDelivered` (internal/deploy), `TestHeldWriteNeedsAnOpenConnection` (test/simulation)
- Cost: a held write with more than about 30 kB of body takes another second

The fix of [clients-02](bug-clients-02.md) answered 503 to every held request whose body could hide a closed connection. Presigned uploads, forms and streams of the JavaScript SDK are not repeated, so they failed.

HAProxy now delivers such a request with `X-Epochstore-Held`. It relays the client's close once the body has passed, and the node waits a second for that before it commits.
On real processes all 10 uploads succeed, and the case of clients-02 still passes.
