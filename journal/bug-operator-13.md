# operator-13: `shard restore` of the standby discarded the last copy of a shard

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestRestoreRefusesASourceWithoutAQuorum` (test/simulation)
- Cost: without `--write-off`, a restore cannot start while the other cluster is unreachable

The standby's replicas of a shard were stopped with intact disks, and the primary had lost the same shard. `shard restore b --all` was accepted
without `--write-off`, and the returning nodes discarded their replicas: 7 to 12 of 60 shipped objects were lost.

The control group counted the source as incomplete only while it was being restored itself. `Operator.checkSource` now asks the source's nodes
just before the command is submitted. Each shard needs a leader that a quorum has just confirmed, and no unreadable pack. Nodes of 0cf10cc answer the same request.

The check sees only damage that the source has detected, and counts packs but not bodies in the log. A source that fails after the check is not covered.
