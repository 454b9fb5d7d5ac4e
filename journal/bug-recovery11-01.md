# recovery11-01: a write-off for one reason covers others that no refusal has named

- Class: LOSS
- State: open
- Found by: an independent test of the fixes of [runbook-01](bug-runbook-01.md) and [runbook-02](bug-runbook-02.md)
- Test: `TestRefusalForAnUndrainedEpochNamesUnreadableBodies`, `TestRefusalForUnreadableBodiesNamesHeldCopies` (test/simulation, expected failures)

The operator runs `rebuild` without `--write-off` first, as the manual advises, and adds the option for the reason that the refusal gives. The retired cluster's disks are intact.

| The refusal names | Also lost, on real processes |
|---|---|
| An undrained epoch, in which nothing was unshipped | 4 of 4 shipped objects, whose fragments on the primary had damage that no read had found. The rebuild then waits without a message |
| Unreadable bodies of one object | The only held copies of 20 deleted objects. Only the later `drain undo` reports that |

Both repeat, and nothing is lost if the stopped cluster is started instead. Neither is a regression.

**Cause.** `--write-off` is one flag, and each check returns at its first reason: known damage, an undrained epoch, the read of the source, retained copies, held copies. The flag skips them all.
`shard restore` has the same checks. On the primary it always needs the flag, so it never reads its source.

**What a fix needs.** The flag must name its reasons, and every other check must still run. A refusal that lists all reasons is simpler, but would follow the read of every body,
and so delay the restore of a primary's shard by as long. Neither has been built.
