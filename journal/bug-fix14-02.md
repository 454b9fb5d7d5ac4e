# fix14-02: a rebuild without --write-off retired the last copy of a lost body

- Class: LOSS
- State: fixed
- Found by: an independent test of the fix for admin3-01
- Test: `TestRestoreRefusesOnlyTheShardWhoseSourceHasALostBody` (test/simulation)
- Cost: a list in the report of a node that has lost bodies

The standby was stopped on intact disks, and `status` reported a body that was corrupt on all replicas of the primary. `rebuild` needed no `--write-off`, retired the standby's nodes, and then waited for that body.

The check of the source, which `shard restore` shares, tested only for a quorum and for unreadable packs.

Each node now reports the shards in which it has lost bodies. One function decides which sources are incomplete, for both the refusal and the write-off. It asks every replica, because the leader may not have read the body.
A node of 1.1.0 reports only a total, which counts against every shard. Damage that no read or scrub has found is still unknown to the check; `verify --bodies` finds it.
