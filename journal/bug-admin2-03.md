# admin2-03: `control recover` revives the nodes that a rebuild retired, and then retires the real cluster

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's commands
- Test: `TestControlRecoveryDoesNotReviveRetiredNodes` (test/simulation)
- Cost: with three or more spare nodes of one cluster in the file, the command needs `--confirm-unused`. It and `failover --force` take up to 1 s longer if the file has a silent node that is no member

After a rebuild of `b`, `a` and the witness lost their disks while the new `b` was down. The command asked for the old nodes of `b`, and recovered the control group from their state.
An automatic failover promoted them. When the new nodes returned with the only copy of 32 acknowledged writes, the merge retired them.

The command lacked the check that [forced-retired](bug-forced-retired.md) gave to `failover --force`. Both now ask every node of the file for a newer control state, and share that check.
The recovery applies it to both clusters before it asks for any silent member, so its message names the new nodes.

A file from before the rebuild has no such evidence: see [forced-retired-old-file](bug-forced-retired-old-file.md).

On real processes the command now refuses until the new nodes run, and all 32 objects are intact afterwards.
