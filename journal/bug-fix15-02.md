# fix15-02: alternating bound and grantee's ACL edits grow a record without limit

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fixes of key edits
- Test: `TestACLEditsOfAnUnsettledKeyKeepRecordSize` (internal/shard); `TestAlternatingBoundAndGranteeEditsAreLimited` (test/simulation)
- Cost: applies from cluster version 4; after 8 such pairs, the grantee's edit gets 503 unless it removes every grant

A pair of edits took 8 ms at pair 100 and 75 ms at pair 800. No request failed. The fix of [search2-01](bug-search2-01.md) introduced this, and no release has it.

Each grantee's edit above a bound one starts a new chain. Its `UnboundBase` is the previous grantee's edit with its whole `Delegation`, so each pair adds a level, which every write copies.

Joining those levels into one chain was considered, and not implemented. A chain ignores the other writes of its epoch between its edits,
so it could lose a revocation that a key edit places there. Joining them during a merge would also make the result depend on the order of merges.

**Fix.** Refusing a grantee's new grants did not end this, because an edit that keeps or narrows the grants adds a level too. The nesting is therefore [limited to 8](unsettled-limits.md), and an edit of a settled key has no delegation.
