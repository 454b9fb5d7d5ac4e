# fix22-02: SIGTERM to a whole cluster of more than three nodes fails requests in progress

- Class: PROMISE
- State: fixed
- Found by: an independent test of the unreleased fixes
- Test: `TestShutdownOfAWholeClusterFinishesTheUploadsOfEveryNode` (test/simulation)
- Cost: a node exits up to 10 s later while another node of its cluster is finishing its requests, which also delays the failover from a cluster that is shut down. A peer that does not answer delays the exit by up to 1 s

Six nodes got SIGTERM together, and uploads through one of them ended 1.5 to 3.5 s later. Of 72, 39 got 500 or 503. Before the fix for [lead4-one-short](bug-lead4-one-short.md), 14 did.

A node began its handoff when its own requests had ended. A shard whose three replicas had done so refused commands, although the gateway of a fourth node still needed it.

A node now first waits up to 10 s until no other node of its cluster is finishing requests. The handoffs then begin together, so the replicas still stop with the same commands.
On real processes, all 72 uploads succeeded, and a cluster that was shut down under load returned one node short in 6 of 6 rounds.

A request that outlasts the other nodes' by more than 10 s can still fail. Waiting for it would keep the standby from taking over for up to 15 minutes.
If it succeeds on the remaining nodes, the cluster needs those to return, as after any stop of one node before the others. The manual first claimed otherwise, which an independent test found.
