# 23.8: incomplete pieces of link requests had no memory bound

- Class: CRASH
- State: fixed
- Found by: a review of access control
- Test: `TestIncompleteRequestsAreBounded` (internal/network/transport)
- Cost: beyond 128 MiB on a connection or 256 MiB on a node, the connection's incomplete requests are refused

A receiver kept every piece until its request was assembled or the connection closed. It now counts their memory, with an overhead for empty pieces,
and discards those of a connection that exceeds a limit. There is no case on real processes.
