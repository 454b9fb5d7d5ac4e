# fixes7-03: a recovery during the move of a vote can leave the old control group a quorum

- Class: WRONG
- State: fixed
- Found by: an independent test of the control votes
- Test: `TestRecoveredGroupDoesNotLeadBesideADepartingVoter`, `TestRecoveryIsRepeatedWithoutAVoterThatMissedIt` (internal/control/coordinator)
- Cost: if a voter stops during `control recover`, the new group has no leader until it returns, or the command is repeated with it in `--confirm-stopped`

`control recover` ran while a vote was moving, and a partition during the command cut off the witness, the departing voter and one more voter together. They kept the old group running, and a node of the primary
kept its lease for the old epoch while the new one was active.

**Cause.** The new group could start without two of its seven voters, which have at most four of the nine old votes. A departing voter had a vote in the old group and none in the new one, so it added a fifth.
The same count fails while a group grows from three voters to seven.

**Fix.** Every running node that may vote in the old group is a voter of the new one, and the new group holds no election until each of them has answered a probe. A node answers only after it has destroyed its old replica.
The command needs an answer from every running member anyway, and the argument no longer depends on the old group's size or weights.

| Rejected | Reason |
|---|---|
| Only keep the departing voter, as an eighth | Three can then miss the command, with the same five votes |
| Refuse a recovery during a move | It would be permanent, because only a leader ends the move |
| Deliver the configuration to the departing voters first | The first one passes it on, so a second can still miss it |
| Let the new leader wait before it activates the epoch | The group would have a leader, so the operator could not repeat the command without a voter that has failed |
