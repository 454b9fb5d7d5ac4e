# restore7-01: an empty witness confirms a restored control voter, and the group loses a commit

- Class: LOSS
- State: fixed
- Found by: an independent test
- Test: `TestRestoredVoterBesideAnEmptyWitnessWaitsForTheCurrentVoter` (test/simulation)
- Cost: a restored voter needs five votes of peers that are neither restored nor empty, or else every member

With `b` and a2 down, a0, a1 and the witness committed a bucket. Then a0 started on restored files, the witness on an empty disk, and a1 stayed down. On real processes the group served without the bucket,
and a1 reported `ControlChangesLost` when it returned. With a restored witness instead of an empty one, the group waited for a1.

**Cause.** Only the replies of restored voters were no evidence. The three votes of the empty witness let the replies to a0 intersect every quorum, although they did so only in a disk that had lost the same commit.
The vote of a0 then completed a quorum of the four voters that had been down.

**Fix.** The reply of a control voter without an entry does not confirm a restored one. A voter with its own disk has lost nothing, so it still counts that reply, and a new group starts as before.
A recovering voter counts too, because it reports the entry that it must reach.
