# units-03: a revocation does not change the pending record of its target

- Class: WRONG
- State: open
- Found by: the search of short histories
- Test: `TestRevocationOfAPendingVersionDeniesTheVersionBeneath` (internal/tools/keysearch)
- Cost: none
- Known issue: If you make a key private while the body of its large public version is still draining, and then delete the version that you see, an anonymous read can return an older public version with `x-epochstore-pulled: incomplete` until that body arrives.

A single store would answer 403, because its current version is private. The version that is served is still public by its ID.

By reading, the cause is that `findPending` returns the pending record without the key edits that target it, so that record still permits the read. No fix was attempted.
