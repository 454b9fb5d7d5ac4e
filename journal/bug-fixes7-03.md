# fixes7-03: a recovery during the move of a vote can leave the old control group a quorum

- Class: WRONG
- State: open
- Found by: an independent test of the control votes
- Test: `TestRecoveredGroupDoesNotLeadBesideADepartingVoter` (internal/control/coordinator)
- Cost: none
- Known issue: If `control recover` runs while a vote is moving, and a partition during the command cuts off the witness, the departing voter and one more voter together, those can keep the old control group running beside the new one. Both then grant leases until the partition ends. If a node stops answering during the command, stop it until it can reach the others.

The command needs an answer from every running member, and an old group without a leader. So the partition must begin between that check and the delivery of the new configuration, and the old voters must then elect a leader.
The test delivers the configuration directly. A node of the primary kept its lease for the old epoch while the new one was active.

**Without a move, this cannot happen.** Four of the seven new voters are a quorum, and can leave five of the nine old votes. But an empty replica is confirmed only once five have adopted the configuration,
and the other two have at most four votes. `TestRecoveredGroupDoesNotLeadWhileFiveOldVotesMissedTheCommand` checks that.

**Cause.** A departing voter has a vote in the old group and none in the new one, so it adds a fifth.

**Why it is open.** Keeping it as an eighth voter lets three miss the command, with the same five votes. Refusing a recovery during a move would be permanent, because only a leader ends the move.
Weighting the witness in the new group from its start was not tried, because confirmation assumes that no group starts so.
