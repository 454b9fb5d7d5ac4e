# recovery11-02-many-copies: `drain undo` revives a key with over 16 held copies whose last version was removed after the hold period

- Class: WRONG
- State: open
- Found by: the limit of [recovery11-02](bug-recovery11-02.md)
- Test: `TestUndoRevivesNoKeyWithManyHeldVersionsWhoseLastWasRemovedAfterThePeriod` (test/simulation)
- Known issue: `drain undo` can revive a key with over 16 held copies whose last version was removed after the hold period.

**Cause.** A removal dates the oldest 16 copies of its key, and an undo restores the newest.

**Attempt.** Dating the newest 16. The index has no reverse iterator, and a forward scan to them would make each removal read every copy of its key.

**What a fix needs.** The removal could store its position beside the date in the oldest copy, and the undo compare that with its source. That was not built.
