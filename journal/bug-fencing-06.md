# fencing-06: after a replica move, a cluster cannot return one node short

- Class: HANG
- State: fixed
- Found by: an independent test of fencing
- Test: `TestClusterReturnsOneNodeShortAfterAMove` (internal/control/coordinator)
- Cost: one empty Raft entry for each move

No shard elected a leader after a power failure. A commit index is stored only with a later entry, so idle replicas restarted in the joint membership, whose departed replica was already destroyed.

The leader now commits an empty entry after the last membership change, and reports the move as finished only then. In the case every shard serves, and 60 of 60 reads succeed.
