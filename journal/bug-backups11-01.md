# backups11-01: a cluster on copied files cannot be forced once it has reached the control group

- Class: PROMISE
- State: fixed
- Found by: independent test of the fix for [operator11-01](bug-operator11-01.md), which introduced it
- Test: `TestClusterOnBackupsCanBeForcedAfterItReachedTheControlGroup` (test/simulation), `TestAcceptedRestoredQuorumResumesOnlyIfItReachesItsWatermark` (internal/multiraft)
- Cost: one more flag in a replica's state record. The witness must be stopped for the command, which waits 10 s for shard leaders

A cluster was stopped and started on current copies of its files. The other cluster was then destroyed. Every read answered 503, in 5 of 5 runs, and 200 with the previous release, in 3 of 3.
`failover --force` refused with "can serve only 0 of 4 shards". For a primary that still had the witness, it exited with 0 and changed nothing.

A restart of the cluster without the witness allowed the command in 3 of 3 runs. It did not in 2 of 2 runs in which the cluster had started 10 s before the other sites.
No object was lost: a shard restore followed by a rebuild returned all 56, but the store is down until the new nodes exist.

**Cause.** Only a process whose first watermarks come from its own forced failover accepts a restored quorum. `MarkWatermarksIncomplete` holds until the process ends,
and `checkRestoredQuorum` stores the stale state of a replica that was confirmed before its watermarks. `checkCandidate` then finds no shard with a leader.

**Fix.** A replica reports, and stores beside the stale flag, that a restored quorum is the only reason. `checkCandidate` counts a shard with two such replicas, but only for a new control group.
The nodes that took part in that forced failover then resume the shards that it recorded as restored. A replica that is behind a watermark, has diverged or has seeded a restore stays stale, and so does a single copy beside current disks.
While the control group has a leader, `failover --force` now fails and says to stop the witness, instead of exiting with 0.

On real processes, with copies of killed nodes, the forced cluster served again in all three cases, one run each. Copies of gracefully stopped nodes now count as a move and need no force.

**Limits.** It needs cluster version 5, which records the shards. A shard with one restored and one empty replica is not resumed. Both still need `shard restore`.

**Independent test.** A primary that was stale on copies was forced, took writes, was killed and merged with the returning sites, and both clusters had every object.
