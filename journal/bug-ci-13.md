# ci-13: a Raft test crashes a voter that has not stored its first term

- Class: PROMISE
- State: fixed
- Found by: repeated runs of the tests
- Test: `TestAbsentControlVoterReturnsAfterTwoStoppedGracefully` (internal/multiraft)
- Cost: none

The test timed out in 2 of 460 runs. Each test of the package began once a leader was elected and no replica was recovering, when a voter might not have heard of that leader yet.
A crash then left that voter's disk empty, and an empty replica rightly cannot complete a bare quorum.

The tests now begin once every voter knows the leader and has synced its term. A crash at the start left an empty disk in 15 of 2,360 runs before, and in none of 2,208 after.

Ten simulation tests read the result of a drain after they had waited only for the replicas, as in [ci-8](bug-ci-8.md). They now wait for the drain.
That race is from reading: the drain had ended in time in every measured run. No assertion has changed.
