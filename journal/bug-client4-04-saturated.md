# client4-04-saturated: an HAProxy without enough processor time marks healthy nodes down

- Class: HANG
- State: fixed
- Found by: a review of the fix for client4-04
- Test: `TestNodeWithSaturatedHandshakesStaysUp` (internal/deploy)
- Cost: a request that is sent to a dead host in the 0.5 s before its mark-down waits 5 s instead of 1 s for another node

With 6,000 held uploads, and HAProxy on 4 of 32 cores at a load average of 90 to 120, 533 and 1,328 failed in two runs.

The fix of [client4-04](bug-client4-04.md) releases requests at a fixed rate, and HAProxy cannot tell a late handshake from a dead node. A rate that follows the answers was not attempted. With `timeout connect 3s`, 51 failed in one run; it was not adopted, because requests to a dead or frozen node would wait that long.

**Fix.** A node answers the primary health check without TLS, on its HTTPS port too, so no check needs a handshake. `timeout connect` is 5 s. A host that cannot
complete a handshake in 5 s is too small. The run with 6,000 held uploads was not repeated. See [sdk-retries](sdk-retries.md).
