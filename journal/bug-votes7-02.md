# votes7-02: a control voter was confirmed under the membership of its checkpoint

- Class: LOSS
- State: fixed
- Found by: an independent test of the control votes, from a simulation test that failed in 8 of 40 runs
- Test: `TestControlVotersAreNotConfirmedUnderTheMembershipOfTheirCheckpoint` (internal/multiraft)
- Cost: a control voter votes only after it has replayed its membership changes, and up to one tick later

After a power loss of all sites, the group sometimes elected a leader although two voters stayed down. Those two and the witness are a quorum.
Had the witness been on an old disk, the group would have lost what only they had committed.

A replica starts with the membership of its last checkpoint, and applies the rest of its log while it probes. If enough replies arrived first, it was confirmed
under that membership: here the five unweighted voters from before the conversion. A replica now waits until it has applied the committed membership changes of its own log.

Shards had the same race, and so had the replies to probes: [fixes7-01](bug-fixes7-01.md).
