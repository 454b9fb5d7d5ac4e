# sdk-03: a resumed node applied abandoned writes of an earlier epoch

- Class: LOSS
- State: fixed
- Found by: an independent test of the SDKs
- Test: `TestResumedNodeDropsWritesAbandonedInAnEarlierEpoch` (test/scenario), `TestStalledProbeDetectsAClose` (internal/s3)
- Cost: in a new epoch, the first write on each older connection and on a node's first new one takes 25 ms longer, and gets 503 if its client has half-closed the connection

The guard of [core-01](bug-core-01.md) dated a request by the start of its handler. A paused node learned of the new epoch before it read its sockets, so abandoned uploads replaced 124 to 195 of 200 acknowledged ones.

A request now has the epoch of its connection: the latest in which a probe found that open. A new connection has the latest epoch in which the listen backlog was seen empty.
The first attempt still lost writes, because the node's listener hid its file descriptor. A probe whose deadline passed before its read also took a closed connection for open; it now checks the socket afterwards.

Its case passes with failovers and with switchovers: 0 of 200 writes were replaced.
