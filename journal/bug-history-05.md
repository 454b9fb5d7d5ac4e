# history-05: a delayed self-copy loses a key edit that arrives already overwritten

- Class: SECURITY
- State: open
- Found by: a review of the fix of history-04
- Test: `TestDelayedSelfCopyInheritsAKeyEditThatArrivesOverwritten` (internal/shard)
- Cost: none
- Known issue: If a versioned key is edited and then copied onto itself during a drain, and after another failover its source is edited again before both have shipped, the copy can lack the first edit on one cluster, even a revocation. Set the copy's ACL and tags again.

This is [history-04](bug-history-04.md) with a source that is stable and shows no key edit when the new primary overwrites it, so the write takes no snapshot. The key edit must then arrive
without the copy, in an offer that was read before it, and be collected before the copy arrives. It was reproduced on shards only.

A snapshot for every write to an old version during a drain would cover it, at one more backlog entry for each. That was not attempted.
