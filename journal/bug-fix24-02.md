# fix24-02: a rolling restart cut off requests through HAProxy if the primary was distant

- Class: PROMISE
- State: fixed
- Found by: an independent test of the load balancer, with a delaying relay
- Test: `TestShutdownKeepsIdleConnectionsForADistantLoadBalancer` (test/simulation)
- Cost: a node that has served HAProxy takes 4 s longer to stop, so the failover after a SIGTERM to a whole cluster starts that much later

With 200 keep-alive clients over HTTPS, six restarts closed 5 of 4,482 requests without a response at a round trip of 80 ms, and 19 of 4,210 at 200 ms.

A node closed its idle connections 1 s after it failed its health check. Each check takes 250 ms and three round trips, so HAProxy was still sending requests on those connections.

A node that has seen HAProxy's `X-Epochstore-Repeats-503` now waits 5 s, which covers the supported round trip. Six restarts then failed none of 5,501 requests at 200 ms, and none of 4,934 at 450 ms.
