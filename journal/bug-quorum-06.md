# quorum-06: status counts replicas that receive no write as complete

- Class: WRONG
- State: fixed
- Found by: an independent test on real processes
- Test: `TestReplicaThatReceivesNothingIsReportedAndRepaired`, `TestStatusReportsAStandbyThatCannotReachTheWitness` (test/simulation)
- Cost: none beyond the probes of [link-monitor.md](link-monitor.md)

a1 accepted no connection and missed 2,000 writes. `status` showed three copies and no problem, and stopping a2 made every shard unavailable.
In console-2, the standby was cut from the witness, and `status` was healthy although no failover was possible.

**Cause.** Each node judged its own replicas, against the group's last entry at its start. The votes were the desired ones.

**Fix.** A replica is complete only if its leader has not found it silent or behind for a second. The votes are those that Raft has applied.
`ControlVotesMissing` reports working votes that would not survive a site and a node, and `NodeLinksDown` the failed links between running nodes.

**What failed.** The first version compared a member with the commit index of 0.3 to 0.6 s ago, which a distant voter may never have. A member is now timed from one commit index to the next.

**Limit.** A new leader needs a second to find a lagging replica. A shard without a leader has only its replicas' own word, and is reported for the missing leader.

**Independent test.** `status` reported each one-way cut, and no problem on a starved core or between the steps of a rolling upgrade from cluster version 4.
