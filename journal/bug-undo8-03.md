# undo8-03: a superseded edit is not retained if a later edit of its key ships first

- Class: PROMISE
- State: open
- Found by: reading, confirmed by a test of the shard; not reproduced with replication workers
- Test: `TestSupersededEditOfADeferredEntryIsRetained` (internal/shard)
- Cost: none
- Known issue: If an unshipped edit waits for a body while a later edit of another field of that object ships, and the new primary supersedes the first edit, that edit may not be retained. The object has the right state on both clusters.

The entry of a tag edit was deferred, and that of a later ACL edit was cleared. The peer's own tag edit then merged, and no copy kept the superseded tags. With both entries deferred, one did.

**Cause.** The result of the later entry covers only its own registers. `mayHaveLastEntry` then takes every change of the row for shipped, because `DirtyPosition` names only the last entry.
When the first entry settles, the record no longer has its edit.

| Possible fix | Why it was not made |
|---|---|
| Store the position of the earlier deferred entry in the row | It changes the format of every record |
| Retain every edit from `FirstDeferred` on | It reports edits as superseded that had taken effect |
