# client4-01: HAProxy never marked a distant cluster up

- Class: HANG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestDistantClusterIsFollowed`, `TestReplacedProcessFollowsADistantCluster`, `TestBuiltInChecksResumeOnceANodeIsFast` (internal/deploy)
- Cost: the checks of a distant node do not verify its certificate, though requests do. Each takes three round trips, so the window of [sdk-01-large-upload](bug-sdk-01-large-upload.md) is longer for a distant old primary

Over HTTPS, with a round trip of 130 ms or more to the standby, every request after a failover got 503 after 30 s.

HAProxy allows a check only its interval, 250 ms, for the TCP and TLS handshakes. A longer interval would delay the detection of every failover.

After a check has timed out, `haproxy.lua` now checks the node itself, with 1 s for the handshakes and 1 s for the answer. If the node answers, but takes 250 ms or more, those checks replace HAProxy's until it is faster. The checks of near nodes are unchanged.
On real processes behind a delaying relay, 10 of 10 uploads succeeded at each of 300 and 450 ms. `timeout connect` limits the round trip to under 500 ms.
