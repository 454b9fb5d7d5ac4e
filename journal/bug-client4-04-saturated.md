# client4-04-saturated: an HAProxy without enough processor time marks healthy nodes down

- Class: HANG
- State: open
- Found by: a review of the fix for client4-04
- Test: `TestNodeWithSaturatedHandshakesStaysUp` (internal/deploy)
- Cost: none
- Known issue: If HAProxy or the nodes lack the processor time to complete TLS handshakes in 1 s, as when thousands of held requests are released on a saturated host, HAProxy marks healthy nodes down and requests get 503 or a closed connection. Repeat them, and give HAProxy its own cores.

With 6,000 held uploads, and HAProxy on 4 of 32 cores at a load average of 90 to 120, 533 and 1,328 failed in two runs.

The fix of [client4-04](bug-client4-04.md) releases requests at a fixed rate, and HAProxy cannot tell a late handshake from a dead node. A rate that follows the answers was not attempted. With `timeout connect 3s`, 51 failed in one run; it was not adopted, because requests to a dead or frozen node would wait that long.
