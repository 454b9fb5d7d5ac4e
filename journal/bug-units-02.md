# units-02: a delayed self-copy stays public on one cluster after a failback

- Class: SECURITY
- State: fixed
- Found by: the search of short histories
- Test: `TestDelayedSelfCopyInheritsAStableRevocation` (internal/shard)
- Cost: after a failback and until the drain ends, a write to a version with edited metadata adds one backlog entry

Cluster a revoked a grant, and b copied the key onto itself and offered the copy before the revocation arrived. After a failback, a edited the source's ACL again, and then received that offer. The copy stayed public on a and private on b.

A write saved the registers that it replaced only if they were unstable, and the revocation had become stable. It now also saves stable edits while an epoch in between is undrained.
The history depends on timing: it failed in 18 of 600 replays before, and in none of 400 after.
