# operator11-04-generations: a cluster that is forced on backups which lack many generations loses its new keys

- Class: LOSS
- State: open
- Found by: the remainder of [operator11-04](bug-operator11-04.md)
- Test: `TestClusterForcedOnBackupsFromBeforeManyGenerationsKeepsItsNewKeys` (test/simulation, expected failure)
- Known issue: A cluster that is forced on backups which lack more than 16 control generations loses its new keys without `--after-generation`. One forced failover on restored disks since the backup is enough.

The forced cluster skips 16 generations. If the deployment had used more since the backup, the new epoch is below the other cluster's stable version, whose assumed tombstones supersede every new key.
A forced failover on restored disks itself uses at least 17, so no larger constant helps.

**No choice of the epoch from the nodes' state can fix it.** The forced nodes have the same disks whatever happened after the backup, so for any epoch that they choose, some history has a higher one.

**Options, none built.** A generation from the age of the backup would make a wall clock order writes, and `Forks` has an element for each generation.
The returning cluster could instead be reconciled, without assumed tombstones, for an epoch that its own history never had. Its later writes would still supersede the forced cluster's, as in [fencing-13](bug-fencing-13.md).
