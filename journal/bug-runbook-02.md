# runbook-02 (K-2): `rebuild` retires the last intact copy

- Class: LOSS
- State: fixed for damage that exists when the command runs; [K-2-late](bug-K-2-late.md) is open
- Found by: reading, confirmed by an independent test of the operator's procedures
- Test: `TestUndetectedDamageOfTheSourceNeedsAWriteOff` (test/simulation)
- Cost: without `--write-off`, a rebuild starts only after one read of every body of the primary, and a shard restore after one of that shard. The read runs behind users' requests

The standby was stopped on intact disks, and every fragment of four objects was corrupt on the primary. No read had found that. `rebuild` retired the standby, and the objects were lost.

**Cause.** The check of the source read only the counts of known damage.

**Fix.** Before either command discards a replica, each source shard's leader reads and verifies every body, as for `verify --bodies`. An unreadable one refuses the command, so the reproducer's `rebuild` is refused and the old standby repairs the objects.
The read can take hours. A command that the control group would refuse for an undrained epoch therefore fails before it, and after it the command checks again that the replicas have not returned.

**Independent test.** The read refuses undetected damage, but a `--write-off` that is needed for another reason skips it unannounced: [recovery11-01](bug-recovery11-01.md).
