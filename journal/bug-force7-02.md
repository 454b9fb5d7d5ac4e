# force7-02: `status` names no working step for restarted control voters

- Class: HANG
- State: fixed
- Found by: an independent test
- Test: `TestStatusNamesAWorkingCommandIfTwoVotersStayDownAfterAPowerLoss`, `TestStatusNamesTheRecoveryIfAnEmptyVoterOfAForcedClusterReachesTheOldGroupFirst` (test/simulation)
- Cost: none

| State | What `status` said | What works |
|---|---|---|
| The primary and the witness restart before the standby's votes have moved | Start one node of the standby | All voters but one must run, so start two, or force |
| Two voters stay down after a power loss of all sites; 7 of 9 votes answer | Start those two | `control recover --confirm-stopped`, or a forced failover if half of a cluster is down |
| A forced cluster of three loses power, and one node starts on an empty disk before its peers, beside the old cluster | Nothing: every node answers | `control recover` |

In the last state, the empty node has stored the old group's state. It must merge that before it joins the new group, which needs its reply to elect a leader. The recovery starts from
that unmerged state, so the old cluster becomes the primary, and the forced epoch drains into it.

**Fix.** If a quorum of voters answers but has no leader, `status` adds the command that replaces the group. The waits are unchanged: they keep old disks from electing a leader.
