# recovery11-02: `drain undo` revives a key whose last version was removed after the hold period

- Class: WRONG
- State: fixed
- Found by: an independent test of the fix of [runbook-07](bug-runbook-07.md)
- Test: `TestUndoRevivesNoKeyWhoseLastVersionWasRemovedAfterThePeriod` (test/simulation)
- Cost: while a shard has copies of an ended period, the removal of a version makes one range lookup, and rewrites up to 16 copies of its key

In a versioned bucket, a key gets a second version in the period, and its first version is removed by ID. Two days later the second is removed by ID too.
The undo writes the first version again, although the key had content throughout the period. It is no regression.

**Cause.** `recordDeleteDate` dated only copies of the null version, and only at a delete of that version. A removed version leaves no marker either.

**Fix.** The removal of a version dates the copies below it, which it had covered. It is part of cluster version 5, like the dates of null versions.

**Rejected.** Dating every copy at every removal: a rule for noncurrent versions would then keep the undo from restoring a key that was deleted in the period. The test has that case too.

**Limits.** A removal dates the oldest 16 copies of its key, so a key with more held versions can still be revived.
