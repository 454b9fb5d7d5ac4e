# drain-K18: a pull by version ID makes the current version go backwards

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestSearch` (test/keysearch), with `-search.events 1`; no dedicated test
- Cost: cluster version 3; see [22.1](bug-22.1.md)

The pull offered a tombstone alone, which merged ahead of its successor. It now brings the key's unit, in which the removal of the current version waits for the next one's body. Its case passes on real processes.
