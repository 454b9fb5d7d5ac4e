# client4-05: HAProxy ended the requests to a node whose TLS handshakes took 250 ms

- Class: PROMISE
- State: fixed
- Found by: a review of the project's records
- Test: `TestRequestToNodeWithSlowHandshakesContinues` (internal/deploy)
- Cost: over HTTPS, a frozen node is detected about a second later. A node that turns slow can be down until the first Lua check of it ends

With the replies of the primary's nodes delayed by 0.3 s, 9 of 9 running uploads were cut off.

The detection of frozen nodes ([record-27](bug-record-27.md)) counted every timeout of a check, including the 250 ms for its handshakes ([client4-01](bug-client4-01.md)).

Such a timeout now counts only if the Lua check, which allows 1 s, times out too. On real processes 9 of 9 uploads succeed.
