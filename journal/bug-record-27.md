# record-27: requests to a frozen primary waited for a minute behind HAProxy

- Class: HANG
- State: fixed
- Found by: a review of the project's records
- Test: `TestRequestToFrozenNodeEnds` (internal/deploy)
- Cost: a node whose health checks time out for 5 s loses its requests in progress

The kernel of a paused node answers TCP keepalives, so only `timeout server` ended its requests.

A Lua task now closes the sessions of a node whose health checks have timed out for 5 s. `on-marked-down shutdown-sessions` would also have broken requests during planned restarts. The test runs the real HAProxy before a mock node; there is no case with real nodes.

In one trial over HTTPS, the requests ended about 8.4 s after the node froze.
