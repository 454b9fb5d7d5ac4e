# fix15-02: alternating bound and grantee's ACL edits grow a record without limit

- Class: PROMISE
- State: open
- Found by: an independent test of the fixes of key edits
- Test: `TestAlternatingBoundAndGranteeEditsKeepRecordSize` (internal/object)
- Cost: none
- Known issue: If the owner, with a condition, and a grantee set one object's ACL in turn during a drain, its record grows with each pair of edits, and its writes slow: 75 ms for the 800th pair. An unconditional ACL edit by the owner resets it.

A pair of edits took 8 ms at pair 100 and 75 ms at pair 800. No request failed. The fix of [search2-01](bug-search2-01.md) introduced this, and no release has it.

Each grantee's edit above a bound one starts a new chain. Its `UnboundBase` is the previous grantee's edit with its whole `Delegation`, so each pair adds a level, which every write copies.

Joining those levels into one chain was considered, and not implemented. A chain ignores the other writes of its epoch between its edits,
so it could lose a revocation that a key edit places there. Joining them during a merge would also make the result depend on the order of merges.
