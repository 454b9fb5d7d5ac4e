# client4-04: releasing the held requests made HAProxy mark the new primary down

- Class: HANG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestHeldRequestsAreReleasedGradually` (internal/deploy)
- Cost: over HTTPS, the last of N held requests waits N / 500 s longer

Over HTTPS, 2,904 of 3,000 held uploads failed after a failover, with HAProxy on 2 cores of a busy machine.

All held requests woke within 100 ms, and each began a TLS handshake. The handshakes exceeded `timeout connect`, so HAProxy marked the nodes down and held the requests again.

HAProxy now releases a request every 2 ms. The same run then had no failure and marked no node down, as did two runs with 1,500. An HAProxy that [cannot sustain that rate](bug-client4-04-saturated.md) still fails.
