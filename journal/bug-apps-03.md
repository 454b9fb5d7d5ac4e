# apps-03: a switchover fails reads that are in flight through HAProxy

- Class: PROMISE
- State: fixed
- Found by: an independent test of the clients
- Test: `TestReadThatBeganWithALeaseIsRelayed` (internal/deploy), `TestStandbyRefusesAReadForThePrimaryOnly` (test/simulation)
- Cost: none

The fix of [clients-01](bug-clients-01.md) replaced every answer without the role `primary` by a 503, which HAProxy cannot repeat. That included reads that began under the lease, although they miss no write acknowledged before them.

HAProxy now sends `X-Epochstore-Primary-Only`, and a node that has no lease when the read begins answers 503 itself, so the read is repeated or held. On real processes no read failed in 8 switchovers.
