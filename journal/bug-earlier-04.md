# earlier-04: moving a leader's replica holds its writes

- Class: HANG
- State: fixed
- Found by: a review of the unreleased work that followed 0cf10cc
- Test: `TestMovingTheLeadersReplicaDoesNotStallWrites` (internal/multiraft)
- Cost: none

The leader added the learner and began to transfer its leadership in the same tick. Raft does not campaign with an unapplied membership change, so the shard dropped
proposals until the transfer timed out: a write took 600 ms in the test. The transfer now waits until its target has applied that change.
