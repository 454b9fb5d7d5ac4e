# operator11-04: a cluster that is forced on backups from before a recovery loses its new keys

- Class: LOSS
- State: open
- Found by: independent test of the operator's tools
- Test: `TestClusterForcedOnBackupsFromBeforeARecoveryKeepsItsNewKeys` (test/simulation)
- Cost: none
- Known issue: If a cluster is forced on backups from before a `control recover`, its uploads count as superseded when the other cluster returns, even those of new keys. `drain-report` lists them, and `restore` brings them back.

A recovery had started epoch 2003. Cluster b was later forced on older backups, in epoch 1002, and acknowledged 40 uploads of new keys. When a and the witness returned, the control group had no leader until another `control recover`.
Both clusters then answered 404 for all 40 keys, and `status` had no problem, in 3 of 3 runs. Without the first recovery no key was lost.

**Cause.** The forced epoch follows the generation of the backup, so it is below the stable version of cluster a. `assumeTombstone` gives every missing record a tombstone at that version, which supersedes each offer.
Unlike in [fencing-13](bug-fencing-13.md), no other write to the key is needed. `recordForcedConflicts` ignores recoveries, and neither command tells the operator to pass `--after-generation` for one.
