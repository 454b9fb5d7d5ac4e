# runbook-01 (K-1): `rebuild` discards the only held copies

- Class: LOSS
- State: fixed
- Found by: reading, confirmed by an independent test of the operator's procedures
- Test: `TestLossOfHeldCopiesNeedsAWriteOff` (test/simulation), `TestHeldCopiesNeedAWriteOffUntilTheyExpire` and `TestOldPrimaryNeedsNoWriteOffWhileItsPeerHasEveryHeldCopy` (internal/control)
- Cost: while a cluster has held copies that the other may lack, seven days by default, its rebuild needs `--write-off`, as does a shard restore from a replica that lacks some. One control command per cluster every 5 s while their number rises

The old primary's deletes drained, so only the other cluster held copies. That cluster became the standby and was rebuilt without `--write-off`. `drain undo` then restored nothing, and reported success.

**Cause.** The control group counted only superseded copies. Held copies were assumed to exist in both clusters.

**Fix.** Each leader reports the end of its shard's held copies, and the control group records it for both clusters. A rebuild, and a shard restore from a seed that has not reached that position, refuse without `--write-off`.
The refusal names the shard and the epoch. After a write-off, `drain undo` says that objects may be missing. At cluster version 4, which records nothing, any failover whose copies have not expired refuses.
The reproducer's `rebuild` is therefore refused, and its undo restores all objects.

The first version refused for any held copy. Two existing tests then needed `--write-off` in the commonest case, the old primary after an ordinary failback, and that option also skips the read of [runbook-02](bug-runbook-02.md).
That case is now exempt, because there the primary provably has every copy: `areHeldCopiesOnPeer` has the argument.

**Rejected.** Comparing the clusters in general. Equal counts do not prove equal sets: each cluster holds the content that it had, and evicts on its own.
A comparison needs the stopped cluster's list, or a digest that changes with every delete. So after a second change of epoch the command also refuses where the other cluster has every copy.

**Limits.** The record follows the shard by a report interval for its first copy, and by up to 5 s for later ones. A seed that lags by less can lose those without a question.

**Independent test.** The exemption of the old primary lost no copy after an upgrade from cluster version 4 and did not cover removed unshipped versions, but a refusal for another reason hides the held copies: [recovery11-01](bug-recovery11-01.md).
