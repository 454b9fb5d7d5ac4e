# apps-04: a reload of HAProxy stalls requests for 30 s

- Class: HANG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestReplacedProcessHoldsNoRequest` (internal/deploy)
- Cost: a request that is held during a reload may still get 503, because the replaced process cannot learn of the new primary

A replaced process stops its backends, so it counted no node as up and held the first request of each open connection until the timeout. It now skips and ends the hold.
On real processes those requests succeed at once.
