# force7-01: one empty or restored node of a forced cluster resumes the replaced control group

- Class: WRONG
- State: fixed
- Found by: an independent test
- Test: `TestNodeOnAnEmptyOrRestoredDiskDoesNotResumeTheReplacedControlGroup`, `TestRestartedControlGroupServesOnceEveryNodeOfAnEmptyStandbyAnswers` (test/simulation)
- Cost: if the only running nodes of a cluster are empty or restored, a restarted control group waits for another node of that cluster, or for a forced failover

Cluster b was forced with `--confirm-stopped a,witness`, and later lost power. Cluster a and the witness, which had all votes, restarted and waited. Then b2 started first, on a replaced disk.
Within a second, a accepted writes in the old epoch, where an earlier upload on b supersedes a later delete.

**Cause.** Any answer without a later generation counted for its whole cluster, also from a node that had lost its record of the forced failover.

**Fix.** An answer counts for a cluster only if the node has a replica of a shard that is neither empty nor restored. The node's configuration cannot decide that, because an empty node
stores the old group's within a second. The answers of all nodes of a cluster count too, so a standby that has lost every disk does not block the primary.
The replicas cannot decide it either, so the disk token now does: [restore7-03](bug-restore7-03.md).

**Rejected: a majority of each cluster.** It would also exclude a node that missed the command, but the primary would then wait for 21 of 40 standby nodes after a power loss.
