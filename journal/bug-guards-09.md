# guards-09: metadata that a conditional edit replaced is never erased

- Class: SECURITY
- State: fixed
- Found by: an independent test of access control
- Test: `TestCompactErasesTagsThatABoundEditReplaced` (test/simulation), `TestUnboundValuesAreErasedWhetherTheEditPrecedesOrFollowsTheScan` (internal/shard)
- Cost: applies from cluster version 3; one scan of every record, for which the first `compact` waits, and one more row write per conditional edit

A bound edit keeps the previous values in `Record.Unbound`, and nothing dropped them. They matter only for content that drains in beneath them, and none
can once their own write is stable. Such a record now enters the tombstone queue on both clusters, and the collection empties the values.
Their versions stay, so every merge has the same result. A background scan queues the records of earlier releases.

The grants in the `Delegation` of a grantee's edit during an outage are separate, and stay until the ACL is replaced.
