# 21.5: A restore from a lagging survivor loses its unshipped objects

- Class: LOSS
- State: fixed
- Found by: an independent test of storage and recovery
- Test: `TestRestoreFromLaggingSurvivorKeepsBodiesDespiteReclaiming` (test/simulation)
- Cost: reclaiming waits while a lagging replica has unshipped changes, or its shard has retained copies

If reclaiming ran while a replica was down, a restore from it lost 75 to 91 of 100 unshipped objects.

A rewrite encrypts each body under a new key, which only the later entries hold, and the old packs were deleted at once. Released fragments now stay while a lagging voter
depends on them. A full cluster still deletes them, because users' deletes must free its space.

On real processes, all 100 objects are readable on both clusters after the restore.
