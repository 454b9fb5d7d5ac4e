# undo8-02: a shard restore deletes a held copy whose pack is only unreachable

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix of [restore8-01](bug-restore8-01.md)
- Test: `TestRestoreKeepsHeldCopyWhosePackIsUnreachable` (test/simulation)
- Cost: a copy whose nodes never return keeps its pack unreadable until it expires

Three of six nodes were stopped with intact disks during a restore, and started again afterwards. `drain undo` then restored nothing, because the restore had deleted the only held copy.

**Cause.** The last stage of the restore took any failed read of a pack for its loss.

**Fix.** A pack counts as lost only if every member with one of its fragments is up. A node that fails between the read and its detection as down can still cost a copy, which the manual permits.
