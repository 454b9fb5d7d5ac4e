# record-27: HAProxy holds requests for 63 s if the primary freezes

- Class: HANG
- State: fixed
- Found by: an independent test
- Test: `TestRequestToFrozenNodeEnds` (internal/deploy)
- Cost: that of clients-01

Requests to a frozen node waited for the server timeout. They now end once the node is marked down. No rerun of the original case is recorded.
