# fencing-12: A rolled-back witness and a restarted standby drop committed control state

- Class: LOSS
- State: fixed
- Found by: a review of the documented limits, and an independent test of fencing
- Test: `TestRestartedBareQuorumOfControlVotersWaitsForAnotherVoter` (internal/multiraft)
- Cost: after every control voter has stopped, four of five must start. A cold start with one cluster lost needs `failover --force`

The standby was down and the witness was rolled back. With the primary stopped, the three formed a quorum without the commits. A bucket ID was reused, so one user read another's objects, and a revoked key worked.

A control voter has no watermark, yet a bare quorum confirmed it after 0.5 s. That now needs a peer that is already confirmed. The voters cannot tell this start from one
without a rollback, so that one waits too. If the standby kept running, the loss remains: see [fencing-12-partition](bug-fencing-12-partition.md).

`TestJointConfigurationSurvivesARestartAndTheLossOfBothMovingVoters` required a restarted bare quorum of control voters to elect a leader. It now runs those steps on a shard, and on the
control group with one voter that keeps running.

On real processes, in a copy of the case that expects the refusal, the standby is not promoted within 30 s. After the primary's return the owner lists her 10 keys, the other user gets 404 and the revoked key 403.
