# apps-04: a reload of HAProxy stalls requests for 30 s

- Class: HANG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestReplacedProcessHoldsNoRequest` (internal/deploy)
- Cost: none, since [client4-02](bug-client4-02.md)

A replaced process stops its backends, so it counted no node as up and held the first request of each open connection until the timeout. The fix made it skip and end the hold; it now reads the state of each server instead.
On real processes those requests succeed at once.
