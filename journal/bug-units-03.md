# units-03: a revocation does not change the pending record of its target

- Class: WRONG
- State: fixed
- Found by: the search of short histories
- Test: `TestReplay` (test/keysearch)
- Cost: a read that finds a pending record also reads all key edits of its key; not measured

A key was made private while the body of its large public version was still draining. After the removal of the version that the new primary showed,
an anonymous read returned an older public version. A single store would answer 403, because its current version is private.

`FindPending` returned the pending record without the key edits that target it, so that record still permitted the read. It now derives the stored and
the deferred key edits as `settleKey` will, with the pending removals. The same held for a pending null version and a pending self-copy.

On real processes the read gave 200 before the fix, and gives 403.
