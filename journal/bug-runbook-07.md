# runbook-07: `drain undo` revives a key that was deleted after the hold period

- Class: WRONG
- State: fixed
- Found by: an independent test of the operator's procedures
- Test: `TestUndoRevivesNoKeyThatWasDeletedAfterThePeriod` (test/simulation)
- Cost: while a shard has copies of a period that has ended, each delete of a null version makes one range lookup. Within a single period, and so during its drain, there is none

A key was overwritten in the period and deleted two days later. The undo brought back the overwritten content.

**Cause.** An unversioned delete leaves no marker and its tombstone is collected, so nothing showed when the key had lost its content.

**Fix.** Such a delete stores its date in the key's held and superseded copies, on both clusters. The undo ignores a copy whose date is after the period. `restore --held` still writes it.
The date is the tombstone's, so a standby that merges the delete late reaches the same result.

**Rejected.** A held marker for every unversioned delete adds a row per delete for the whole period. Never restoring overwritten content would lose a key that was overwritten and deleted within it.

**Limits.** Deletes from before cluster version 5 have left no date. A delete dates the first 16 copies of its key.

**Independent test.** The fix holds for single and batch deletes, and with versioning suspended or enabled later, but not for versions that are removed by ID: [recovery11-02](bug-recovery11-02.md).
