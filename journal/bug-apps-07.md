# apps-07: HAProxy repeats a refusal on every node

- Class: HANG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestRefusalForOverloadIsNotRepeated` (internal/deploy), `TestUnavailableShardAsksForNoRepetition` (test/simulation)
- Cost: HAProxy no longer repeats a request that was refused for overload or an unavailable shard; 1.1.0 did so three times

The fix of [clients-07](bug-clients-07.md) allows a retry for each node, and HAProxy has one count for failed connections and 503s. A request to an unavailable shard took 60 s, and an overload was multiplied by the number of nodes.

A node now tells HAProxy of such a refusal by status 429, which HAProxy relays as 503 without a retry.
