# fixes7-01: a restored replica of a shard was confirmed under the membership before a move

- Class: LOSS
- State: fixed
- Found by: an independent test of the fix for votes7-02
- Test: `TestRestoredReplicaOfAShardIsNotConfirmedUnderTheMembershipOfACheckpoint` (internal/multiraft)
- Cost: a replica that restarts between a membership change and the next checkpoint answers no probe until it has replayed that change

The replica of a2 moved to a3 while a2 was down. a0 and a3 then acknowledged writes without a1, and no watermark had them yet. a0 returned on restored files beside a1 and a2, and a3 stayed down.
During the replay, the replies of a1 and a2 confirmed a0 under the old voters. After it, a0 and a1 elected a leader without those writes. This was run in virtual time, with a stalled replay.

**Cause.** That of [votes7-02](bug-votes7-02.md). A replica also reported the membership of its checkpoint to its peers, so waiting for its own replay does not protect a backup from before the move.

**Fix.** A replica of any group is not confirmed, and answers no probe, until it has applied the last committed membership change of its log. A log without such a change causes no wait, so a long replay usually delays nothing.
