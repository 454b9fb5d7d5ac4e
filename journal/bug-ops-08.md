# ops-08: `control recover` outranks a later forced failover

- Class: WRONG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestControlRecoveryNeedsAMajorityOfTheStandby` (test/simulation)
- Cost: `control recover` needs a majority of the standby's nodes too

`control recover` ran while the standby was stopped, and took epoch 2003. The standby was later forced without knowing that, and took epoch 1002. When the two met, earlier uploads undid later deletes.

Without the standby, a recovery is a forced failover under another name. The two groups exchange no message, so any ranking of them is wrong in one order of the two commands, as in [fencing-13](bug-fencing-13.md).
The command now refuses unless a majority of each cluster runs, on any disks. Those nodes store the new epoch, and a later forced failover starts above it.
If the standby cannot be started, the operator must use `failover --force`, to which fencing-13 applies.
