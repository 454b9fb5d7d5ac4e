# recovery-07: `rebuild` of the standby retired the last copy of shipped objects

- Class: LOSS
- State: fixed
- Found by: an independent test of recovery
- Test: `TestRebuildRefusesAPrimaryWithoutAQuorum` (test/operation)
- Cost: without `--write-off`, a rebuild cannot start while a shard of the primary is unavailable or has an unreadable pack

`rebuild b` was accepted without `--write-off` although the primary had lost shards or packs. The old nodes of b, which had the only copy, were refused for good.
The cause, the fix and its limits are those of [operator-13](bug-operator-13.md). `rebuild` checks every shard.
