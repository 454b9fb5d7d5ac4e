# admin5-01: Control voters on backups roll the catalog back, although running nodes have the newer one

- Class: LOSS
- State: fixed
- Found by: an independent test of administration
- Test: `TestControlVotersOnBackupsServeNothingUntilTheyAreRecovered` (test/simulation), `TestLogIDSeparatesControlGroupsOfOneGeneration` (internal/control)
- Cost: one short field in each lease renewal, from cluster version 3. If a whole deployment is restored and a node's backup is newer than those of the voters, it needs `control recover`

Four or five voters started on backups while eight other nodes kept running. The voters confirmed each other and granted leases to their own nodes. A revoked key worked there, and
a new bucket got the ID and the objects of another user's bucket. `control recover` refused, because the group had a leader.

The other nodes sent a higher revision in every renewal, but the leader only refused those renewals. Now every voter keeps the highest such revision, also while it does not lead.
A leader that still lacks it after a linearizable read grants no lease and accepts no change. `status` reports `ControlUnavailable` with the cause, and `control recover` starts from the newest copy.

A revision counts only for the log that committed it, which the renewal names by its history, its forks, its first voters and the activation time of its forced epoch. So a forced failover, a recovery,
a seed that no group has logged, a retired node and a node of an earlier release never count. The comparison is repeated for each request, so a leader that is late to apply its log is not stopped.

The voters learn nothing from nodes that are stopped: see [admin5-01-unseen](bug-admin5-01-unseen.md).
