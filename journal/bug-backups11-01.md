# backups11-01: a cluster on copied files cannot be forced once it has reached the control group

- Class: PROMISE
- State: open
- Found by: independent test of the fix for [operator11-01](bug-operator11-01.md), which introduced it
- Test: `TestClusterOnBackupsCanBeForcedAfterItReachedTheControlGroup` (test/simulation)
- Cost: none
- Known issue: If a cluster starts on copies of its data directories, reaches the control group, and the other cluster is lost before `shard restore`, `failover --force` does not make it serve. Run `shard restore --all --write-off --no-wait`, and rebuild the other cluster with `--write-off`.

A cluster was stopped and started on current copies of its files. The other cluster was then destroyed. Every read answered 503, in 5 of 5 runs, and 200 with the previous release, in 3 of 3.
`failover --force` refused with "can serve only 0 of 4 shards". For a primary that still had the witness, it exited with 0 and changed nothing.

A restart of the cluster without the witness allowed the command in 3 of 3 runs. It did not in 2 of 2 runs in which the cluster had started 10 s before the other sites.
No object was lost: a shard restore followed by a rebuild returned all 56, but the store is down until the new nodes exist.

**Cause.** Only a process whose first watermarks come from its own forced failover accepts a restored quorum. `MarkWatermarksIncomplete` holds until the process ends,
and `checkRestoredQuorum` stores the stale state of a replica that was confirmed before its watermarks. `checkCandidate` then finds no shard with a leader.

**Not attempted.** The forced failover must lift both states, but not the stale state of a replica that is behind a watermark, and one stored flag stands for both.
