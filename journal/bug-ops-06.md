# ops-06: `control recover` reuses the generation of another control group

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestControlRecoveryNeedsAMajorityOfThePrimary` (test/simulation)
- Cost: `control recover` needs a majority of the primary's nodes

Each cluster started a new control group while the other was stopped. `control recover` ([21.7](bug-21.7.md)) takes the parity of its generation from the primary, so both groups got the same generation,
revisions and bucket IDs. Nothing was merged: one bucket was lost, and another user's bucket showed its objects.

The command now refuses unless a majority of the primary's nodes run. Two recoveries of one parity then share a node, which knows the earlier generation. The standby alone uses `failover --force`, which has the other parity.
