# quorum-03: a failed link between two nodes fails their requests

- Class: PROMISE
- State: fixed
- Found by: an independent test on real processes
- Test: `TestEveryGatewayServesDespiteAFailedLinkInItsCluster` (test/simulation)
- Cost: that of [quorum-02](bug-quorum-02.md)

With the link between a1 and a2 down, each answered 503 for the shards that the other led, and passed its health check.

**Cause.** A gateway calls a shard's leader directly, and each leader kept its quorum through a0.

**Fix.** A leader's [link penalty](link-monitor.md) counts the gateways of its cluster, so both ends of the link hand their leaderships to a third replica. That includes the control leadership.

**Limit.** Nothing relays a request. If failed links leave a shard no replica that every gateway reaches, some gateways still answer 503 for it and pass their health check. `status` reports `NodeLinksDown`.

**Independent test.** Random partial partitions gave no second primary and no stale read, and every round settled without an operator.
