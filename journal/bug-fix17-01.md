# fix17-01: after a restart of its source, a rebuild again retired the last copy of a lost body

- Class: LOSS
- State: fixed
- Found by: an independent test of the fix for fix14-02
- Test: `TestRestoreRefusesALostBodyAfterARestartOfItsSource` (test/simulation), `TestRescanIsPendingUntilAWholePassEnds` (internal/storage/scrub)
- Cost: one flush of the index at the first lost body; after a node restarts with lost bodies, `rebuild` and `shard restore` refuse for all its shards until its scrub ends, and `--write-off` in that time applies to all of them

The standby was stopped on intact disks, and `status` reported a body that was corrupt on all replicas of the primary. After a rolling restart of the primary, `rebuild` needed no `--write-off` and retired the standby's nodes.

The set of lost bodies is in memory. A node stores only that it has some, and scrubs after its next start to find them again. Until the scrub reached the body, the node reported none.

A node that starts with that flag now reports lost bodies in all its shards until a whole pass has ended. It sets the flag and starts a flush of the index when it finds the body. Before, the flag was set up to 10 s later, and even a clean shutdown lost it unless a checkpoint had followed.
A pass whose first table fails is now retried from that table, instead of from the position of an earlier pass.

A stop before that flush ends leaves the damage unknown until a read or scrub finds it again. The count in `status` still starts at 0 after a restart.
