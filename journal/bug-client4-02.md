# client4-02: a second reload of HAProxy refused every held request

- Class: PROMISE
- State: fixed
- Found by: an independent test of the clients
- Test: `TestReplacedProcessKeepsHoldingRequests` (internal/deploy)
- Cost: a replaced process runs for up to 30 s longer while there is no primary

With two reloads during a failover, 118 of 118 held requests failed after 2.6 s.

`nbsrv` is 0 in a replaced process, so the fix of [apps-04](bug-apps-04.md) passed its held requests to the next process, which refused them when it was replaced too.

A replaced process has checked the nodes itself since [client2-03](bug-client2-03.md). It now reads the state of each server and keeps holding its requests. On real processes 118 of 118 succeed.
