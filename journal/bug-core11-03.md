# core11-03: a shard restore gives up retained copies without `--write-off` if their pack was rewritten

- Class: LOSS
- State: fixed
- Found by: independent test of the core
- Test: `TestRestoreWithoutWriteOffKeepsRetainedCopiesOfARewrittenPack`, `TestRestoreWithoutWriteOffKeepsHeldCopiesOfARewrittenPack` (test/simulation)
- Cost: without `--write-off`, the command reads one byte of each data fragment of the packs with retained copies, and also refuses if those are unreadable because nodes are down

A standby with 10 retained copies was backed up. A purge and `compact` then moved the copies to a new pack. The nodes started on the backups, beside their intact pack disks, and `shard restore` succeeded without `--write-off`.
No copy could be restored afterwards, in 3 of 3 runs. Without the rewrite all could, in 3 of 3.

**Cause.** The check of [operator-09](bug-operator-09.md) compares only the seed's number of retained rows and its shipped version. Those rows point at the deleted pack, and the other cluster never had their bodies.
The alert that follows is [promises-01](bug-promises-01.md).

**Fix.** From cluster version 5, the seed's node checks the packs of its retained copies, and only the readable ones count against the number that the control group has recorded.

Held copies had the same gap, because only their position was compared. A seed with an unreadable one now counts as having none, so the command needs `--write-off`, after which `drain undo` says that objects may be missing.
Their packs are read with `--write-off` too. The command does not ask whether the other cluster has those bodies, so it can refuse where the restore would fetch them all. The old primary of a single failover stays exempt.
A first form also counted packs whose nodes are down, which the restore keeps, and failed `TestRestoreKeepsHeldCopyWhosePackIsUnreachable`.

**Independent test.** The original case is now refused without `--write-off`, and all 6 readable retained copies survived the restore of a whole deployment.
