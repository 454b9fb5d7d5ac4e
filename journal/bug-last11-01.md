# last11-01: a graceful restart turns a backup into a move

- Class: LOSS
- State: fixed
- Found by: an independent test of the exemption for moves in [operator11-01](bug-operator11-01.md), which introduced it. No release had it
- Test: `TestGracefulRestartDoesNotTurnABackupIntoAMove` (test/simulation)
- Cost: none measured

A standby started on backups with `--restored` while the other sites were down, and was then restarted gracefully. `status` had no problem, and `shard restore` found nothing to do.
After a switchover, two uploads, a revocation and a delete that had answered `COMPLETED` were undone, in 2 of 2 runs. With a kill instead of the graceful stop, the shards were stale and the restore was correct.

**Cause.** Without the control group, restored replicas confirm each other. Their stop then recorded that it was graceful, which is all that the next start requires of a move.

**Fix.** A replica of an unverified restored quorum records a graceful stop only if that quorum was itself moved. The case passes on separate processes, and so does a move with such a restart.
