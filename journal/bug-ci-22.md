# ci-22: the control group has no leader if the primary fails just as the other cluster returns one node short

- Class: HANG
- State: open
- Found by: `.ci/run search`
- Test: `TestControlLeaderIsElectedIfThePrimaryFailsJustAfterAVoterReturns` (test/simulation)
- Cost: none
- Known issue: If a cluster returns without one of its control voters, and the other cluster fails before the returned voters have caught up (about 0.1 s on a working link), the control group can stay without a leader. No automatic failover follows, and `shard resume` fails. Start the missing node or the other cluster.

Seed 1799584886 of `TestSeededPowerLossAndReturnOneNodeShort` failed on the ordinary runtime, and with 2 of 24 schedules. At commit fd89e2ff:

```
go test -exec 'go tool replay -schedule 20' ./test/simulation -run TestSeededPowerLossAndReturnOneNodeShort -first-seed 1799584886 -seed-count 1
```

Node a0 stays down. a1 and a2 start, and the control leader b0 crashes 0.1 s after a2's start. The other nodes of b follow within 0.6 s.
a1, a2 and the witness have five of the nine votes, but no leader is elected for a minute. With schedule 22, `shard resume` fails with "the control group has no reachable leader".

**Cause.** The vote floor. The first guess was that a2 is unconfirmed, as in the [two-fault limit](../docs/replicas.md#the-two-fault-limit). A replay with extra logging refutes that: a1 and a2 are both confirmed.
A confirmed voter grants no vote to a log that ends before the latest entry in its peers' replies, because it may have acknowledged that entry before a rollback of its disk.
a2's floor is entry 58, which only cluster b has. The witness's log ends at 57, and those of a1 and a2 at 47. So a2 votes for no running voter, which leaves four votes.
The floor drops only if a peer replies with a shorter log, and cluster b no longer replies.

The test leaves an uncommitted entry on cluster b, lets b confirm a2, and stops b. Starting a0 ends the wait, and so does starting cluster b. The history check then finds no lost write.

**Not fixed.** A lower floor needs evidence that the entry was never committed.
