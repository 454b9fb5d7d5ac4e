# K-2-late: the primary loses a body during a rebuild, and the retired nodes cannot supply it

- Class: LOSS
- State: open
- Found by: reading; the remainder of [runbook-02](bug-runbook-02.md)
- Test: `TestRetiredClusterSuppliesABodyThatThePrimaryLosesDuringTheRebuild` (test/simulation, expected failure)

A rebuild has read every body of the primary and retired the stopped standby. Before the copy reaches an object, the primary loses more of its fragments than the parity covers.
The old nodes still have it on their disks, but exit as retired. A shard restore has the same window, and its old replicas are discarded when they return.

**What a fix needs.** The control group has one set of nodes and one incarnation per cluster, and a shard has one peer. The old nodes would have to stay a read-only source beside the new ones until the copy ends,
or the rebuild would have to be reversible, with a complete reconciliation because the primary has collected tombstones meanwhile. Neither has been built.

A second look at the first option ended before any code. Healing asks the peer shard's leader for a body by its row key, so an old node would need its replica's index and the fragments of the other old nodes, all without a control group.
The configuration keeps only the IDs of retired nodes, and the transport lets them do no more than exchange it. Both are guards against old disks. A separate read-only mode of the node would leave them intact, and is a new feature.
