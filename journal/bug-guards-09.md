# guards-09: metadata that a conditional edit replaced is never erased

- Class: SECURITY
- State: open
- Found by: an independent test of access control
- Test: `TestCompactErasesTagsThatABoundEditReplaced` (internal/tools/simulation)
- Cost: none
- Known issue: Headers, tags and grants that a conditional edit or self-copy replaced stay on disk, even after `compact`, until an unconditional write replaces them or the object is deleted.

A bound edit keeps the previous values in `Record.Unbound`, and nothing drops them once the edit is stable.
The fix is to queue such records like tombstones on both clusters, from cluster version 3, and to scan for existing ones. It was not attempted, for lack of time.
