# Graceful shutdown

## Problem

A rolling restart must fail no write. Two things can go wrong when a node exits:

1. A client sends a request on a keep-alive connection at the moment the node closes it. The outcome is unknown, so a
   load balancer may not repeat a write.
2. The shards that the node leads have no leader until an election ends. Gateways retry with the same request ID, so
   nothing fails, but requests wait.

## Decision

On SIGTERM a node first fails its primary health check and answers every request with `Connection: close`. After one
second, twice what the HAProxy example needs to notice, it closes its listener and finishes its requests. It then
transfers its leaderships, and exits.

A transfer alone would not hold: leaders return leadership to the preferred replica as soon as it is caught up, which the
departing node still is. So it reports an applied index of zero in its heartbeat responses. That needed no new wire field.

## Measurement

One client wrote through the single endpoint while the three nodes of the primary restarted in turn. Runs alternated, on a
32-core machine with a load average of about 30 from other work. No request failed in either variant.

| Variant | Slowest write in each run |
|---|---|
| Without the handoff | 663 ms, 1,036 ms, 658 ms |
| With the handoff | 29 ms, 36 ms, 30 ms |

The one-second delay was reasoned, not measured separately. `TestRollingRestartFailsNoRequest` and
`TestHAProxyFollowsPrimary` cover the whole sequence.
