# storage8-01: a slow leader keeps building packs until its first one ends

- Class: PROMISE
- State: fixed
- Found by: one failure of `TestReplicasBuildThePacksOfASlowLeader`, which then passed on a later commit
- Test: `TestLeaderWithOnlyUnfinishedJobsYieldsToAFasterReplica` (internal/replication/builder)

The failure looked like an effect of load, but depended only on the commit. The leader's packs take 2 s longer than those of the other replicas.

| Commit | Runs | Packs that the leader built, of 14 |
|---|---|---|
| 26ab03a5 | 28 | 8 in every run |
| 0cb2bc3d | 55 | 5 in every run |

The test also passes under replay with schedules 1 to 12.

**Cause.** A leader without a finished job had an estimated duration of 1 ns. Once another replica had a measured duration, the leader
received every job until its first one ended. So a slower leader received more.

**Fix.** A node's estimate is at least the time for which its jobs have made no progress (52326eb2).
