# operator11-04: a cluster that is forced on backups from before a recovery loses its new keys

- Class: LOSS
- State: fixed
- Found by: independent test of the operator's tools
- Test: `TestClusterForcedOnBackupsFromBeforeARecoveryKeepsItsNewKeys` (test/simulation)
- Cost: a forced failover on restored disks uses 16,000 more epochs

A recovery had started epoch 2003. Cluster b was later forced on older backups, in epoch 1002, and acknowledged 40 uploads of new keys. When a and the witness returned, the control group had no leader until another `control recover`.
Both clusters then answered 404 for all 40 keys, and `status` had no problem, in 3 of 3 runs. Without the first recovery no key was lost.

**Cause.** The forced epoch follows the generation of the backup, so it is below the stable version of cluster a. `assumeTombstone` gives every missing record a tombstone at that version, which supersedes each offer.
Unlike in [fencing-13](bug-fencing-13.md), no other write to the key is needed. `recordForcedConflicts` ignores recoveries, and neither command tells the operator to pass `--after-generation` for one.

**Fix.** A restored disk is no evidence of the latest generation. If any replica of the forced cluster is restored, the command skips 16 generations, as `--after-generation` would.
A recovery or a forced failover takes one or two, so the new epoch follows at least 8 of them. The returning nodes then merge into the new group, and need no further recovery.

**Limit.** No reachable node knows the true number. After more than 16 generations since the backup, or on a snapshot without `--restored`, the operator must still pass `--after-generation`.
Two forced failovers from the same backup also take the same generation. A generation from the clock would lift the first limit, but `Forks` has an element for each generation.

**Independent test.** The original case passes: both clusters serve all 40 keys, and the control group needs no further recovery.
