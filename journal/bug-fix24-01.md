# fix24-01: a switchover away from a distant primary refused uploads through HAProxy

- Class: PROMISE
- State: fixed
- Found by: an independent test of the load balancer, with a delaying relay
- Test: `TestDistantNodeIsDownAfterOneRefusedCheck` (internal/deploy)
- Cost: a single 503 of a slow health check takes a node out of service until its next check passes

Uploads of 60 kB or with `Expect`, which HAProxy cannot repeat, got 503 in 2 of 3 switchovers at a round trip of 300 ms, and in 3 of 3 at 400 ms.

The old primary forwards requests for 3 s. `haproxy.lua` waited for two failed checks, each of 250 ms and three round trips, and a request needs up to 2.5 more to arrive.

A node whose checks are slow is now down at its first refusal. A timeout or a broken connection must still occur twice.
Six switchovers at 400 ms then refused nothing. Round trips near the limit of 500 ms remain [open](bug-fix24-01-longest-round-trip.md).
