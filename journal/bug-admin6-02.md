# admin6-02: `shard restore` and `rebuild` end without any version of a key whose previous version is removed during the copy

- Class: WRONG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestRemovalHoldsACopyUntilALaterVersionHasShipped` (internal/replication), `TestCopyWaitsForUploadsAfterItsScan` (test/simulation), `TestRebuildTargetStaysFixedDuringContinuousWrites` (internal/control/coordinator)
- Cost: a rebuild also waits for the backlog that has built up during its copy (with four hot keys of 8 MB on a link of 1 MB/s, a restore took 118 and 178 s instead of 4 s)

During the copy, a client uploaded a new version of eight keys and deleted the previous one by its ID. After the command, the standby answered 404, or served a still older version from its seed.

**Cause.** Only the previous version had an entry in the copy. Its removal settled at once, because the standby no longer had that version, and the new one was behind the end of the copy.

**Fix.** A restore waits as in [admin6-01](bug-admin6-01.md). For a rebuild, the control leader takes each source shard's version from its first report of a complete copy, and waits until that has shipped.

That alone fails for a key whose every version is removed before it ships. So a shard that awaits a copy merges a removal, but answers that it must wait while a higher version lacks its body.
Any version from after the removal ends that wait, and the sender pins one, so continuous uploads do not prolong it. No log entry has changed its effect.

A self-copy cannot be pinned ([units-06](bug-units-06.md)), and causes no such wait. By the code, a key that self-copies keep replacing faster than they ship can therefore still lack a version when the copy ends. That was not run.
