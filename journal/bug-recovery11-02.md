# recovery11-02: `drain undo` revives a key whose last version was removed after the hold period

- Class: WRONG
- State: open
- Found by: an independent test of the fix of [runbook-07](bug-runbook-07.md)
- Test: `TestUndoRevivesNoKeyWhoseLastVersionWasRemovedAfterThePeriod` (test/simulation, expected failure)

In a versioned bucket, a key gets a second version in the period, and its first version is removed by ID. Two days later the second is removed by ID too.
The undo writes the first version again, although the key had content throughout the period. It is no regression.

**Cause.** `recordDeleteDate` dates only copies of the null version, and only at a delete of that version. A removed version leaves no marker either.

**What a fix needs.** Date a key's copies when a removal after the period takes its last content, or ignore a held version that was noncurrent at its removal unless the versions above it are held too.
Dating them at every removal would be wrong: a rule for noncurrent versions would then keep the undo from restoring a key that was deleted in the period.
