# recovery-backlog: `control recover` lets an automatic failover pass `max-failover-lag`

- Class: PROMISE
- State: fixed
- Found by: a review of `control recover`
- Test: `TestControlRecoveryKeepsTheBacklogThatBlocksAFailover` (test/simulation)
- Cost: none

The reported backlogs are beside the configuration, so the new control group started without them. If a shard of the primary did not report again, the lag counted as zero, and the standby was promoted whatever it lacked.

The command now takes the latest backlogs from the running voters' replicas, and the first leader logs them before the seed. If no running voter has kept its disk, nothing knows the lag.
It was shown in the simulation, and not on real processes.
