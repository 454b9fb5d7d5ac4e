# recovery11-01: a write-off for one reason covers others that no refusal has named

- Class: LOSS
- State: fixed
- Found by: an independent test of the fixes of [runbook-01](bug-runbook-01.md) and [runbook-02](bug-runbook-02.md)
- Test: `TestRefusalForAnUndrainedEpochNamesUnreadableBodies`, `TestRefusalForUnreadableBodiesNamesHeldCopies`, `TestWriteOffOfAnEpochCoversNoBodyOfAnUnreachableSource` (test/simulation), `TestWriteOffFlagTakesOptionalKinds` (cmd/epochstore)
- Cost: a command with `--write-off` now reads every body of its source first, so a primary's shard is down for that long too. If the read takes over 1 s, or the source is incomplete (10 s), a restore repeats its 12 s wait for a quorum. A refusal for an undrained epoch comes only after the read

The operator runs `rebuild` without `--write-off` first, as the manual advises, and adds the option for the reason that the refusal gives. The retired cluster's disks are intact.

| The refusal names | Also lost, on real processes |
|---|---|
| An undrained epoch, in which nothing was unshipped | 4 of 4 shipped objects, whose fragments on the primary had damage that no read had found. The rebuild then waits without a message |
| Unreadable bodies of one object | The only held copies of 20 deleted objects. Only the later `drain undo` reports that |

Both repeat, and nothing is lost if the stopped cluster is started instead. Neither is a regression.

**Cause.** `--write-off` was one flag, and each check returned at its first reason: known damage, an undrained epoch, the read of the source, retained copies, held copies. The flag skipped them all.
`shard restore` had the same checks. On the primary it always needs the flag, so it never read its source.

**Fix.** Both commands always read the source, and a refusal lists both kinds of loss: `replicas` (unshipped writes, retained and held copies) and `bodies`.
A bare flag covers the one kind that applies. If both do, the command needs `--write-off=replicas,bodies`. Bodies are written off only in the shards that the command found incomplete,
and by a repeated command only where damage is known. A bare flag that is spent on bodies reaches the control group without a write-off. No format changes.

The reproducer's second command is now refused in both variants, and every object is intact.

**Limits.**
- The restore of both clusters has no source for its first command. So `shard restore --write-off` proceeds unread if the source's shard has no reachable quorum and no known damage, and writes off no body.
  At first that also discarded a stopped replica with the only intact bodies. Now every replica's node must answer or have been removed, so that the seed is the most complete one. Otherwise both kinds must be named.
  `TestWriteOffOfAnEpochCoversNoBodyOfAnUnreachableSource` asserted that the command succeeds beside such a replica. It now asserts the refusal, wipes that node, and continues unchanged.
- A bare flag is not tied to an earlier refusal. If the one kind that applies changes between two commands, or a repeated command finds new damage, it covers that.
- Within `replicas`, the refusal gives the first instance, and says that the write-off covers the others.

**Independent test.** On separate processes, a bare flag was refused where both kinds applied, also for a primary's shards, and sufficed for a rebuild under writes, also on nodes of release 5a4f9e05.
