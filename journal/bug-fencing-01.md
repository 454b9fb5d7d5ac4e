# fencing-01: a forced failover makes the returning cluster delete its moved replicas

- Class: LOSS
- State: fixed
- Found by: an independent test of fencing
- Test: `TestReturningClusterKeepsItsMovedReplicas` (internal/control/coordinator)
- Cost: a returning node with unmerged changes downloads the catalog and commits at least one control command before it serves; new control commands and fields in cluster version 3; the file `successor.json`

Cluster b missed a `node add` on a and was forced. When a returned, 52 of 100 acknowledged objects were gone, and the epoch was reported as drained.

**Cause.** A returning node adopted the survivor's outdated configuration and then recovered a few fields of the catalog. The adoption destroyed the replicas that it did not list.

**Fix.** The order is reversed: a node that learns of a later control group records that durably, gives up its lease, merges its state into that group, and only then adopts it.

- Each setting, shard placement and disk is a register with the revision of its last change. The later change wins, so nodes can merge in any order and repeatedly.
- The catalogs are compared row by row. A version vector tells a deleted row from one that was never known, so no tombstone is needed.
- `TestEveryFieldOfTheControlStateHasAMergeClass` fails on a new field, and `TestMergeTakesEveryMergedField` checks each one that is classified as merged.
- If the new group is lost before the merge, the next forced failover starts from the unmerged state (`TestClusterThatCouldNotMergeIsForcedFromItsOwnState`).

The merge needs cluster version 3. A deployment that is forced before its upgrade is complete recovers only what the previous release did.

**Result.** The case loses 0 of 100 objects. Its `--replace` and `--repair` variants were not rerun.
