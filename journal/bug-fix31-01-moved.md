# fix31-01-moved: a replica that is newer than its peers' backups diverges silently

- Class: LOSS
- State: fixed
- Found by: the fix of fix31-01
- Test: `TestReplicaThatJoinedAfterTheBackupsDoesNotDiverge` (internal/multiraft)
- Cost: longer terms in records and frames

This is the remainder of [fix31-01](bug-fix31-01.md). The test shows it on one Raft group; it was not run on real processes.

**Cause.** Every voter that the backups know replies, so they elect a leader before the recovery, and before they learn of the minimum term. That leader can repeat a term of the absent replica.

**Attempt.** The minimum term also applies if an assigned replica is absent, which covers old disks that start with the new configuration. Two ways to cover the others were considered and not built.
Raising the term of a running group would depose its leader, and the entries that it has appended by then would still match. Discarding a replica that a peer does not list as a voter would also discard sound ones beside a lagging peer.

**Fix.** Every voter that starts without a leader takes a [start term](start-terms.md) from its clock, whoever has replied.
