# runbook-06: `restore` replaces an unshipped upload

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's procedures
- Test: `TestRestoreReplacesNoUnshippedUpload`, `TestDryRunOfAnUndoGivesTheRealVerdict` (test/simulation), `TestRestorationChecksAtItsCommitThatTheKeyIsSettled` (internal/gateway)
- Cost: one read of the key per restored object. `restore` is refused while the standby is unreachable with an undrained epoch. A dry run reads the bodies

After a second failover, with the old primary down, `restore` wrote a key that seemed absent. The drain then superseded the user's newest upload of it.

**Cause.** Only `drain undo` refused while an epoch was undrained, in the client and only at its start. The condition `IfAbsent` was evaluated against stale state.

**Fix.** `writeRestoration`, which both commands use, reads the key, which pulls it, and attaches that evidence to the write. The commit refuses unless the key is settled for the epoch of its lease,
so a failover during a long copy or a long undo is covered. `--overwrite` does not lift that: it consents to replacing what the operator can see.
The evidence has its own `PullRecorder`. The completion of a multipart upload reads that upload, which is of the current epoch, and would have settled any key.

The source had the same flaw: only the primary was asked for purges, so an undrained purge did not stop a restore under another name. The standby is now asked too while it has an undrained epoch.

`--dry-run` was computed in the client, and so showed no refusal. It now runs the same function up to the write. It has its own RPC method, because an earlier release would ignore a new field and write.
During an upgrade, a node of 1.3.0 answers it with an error.

**Independent test.** 192 restores during an outage and the drain that followed replaced none of 12 unshipped uploads, and a dry run wrote nothing, also on nodes of 1.3.0.
