# hidden-pack-problems: an unavailable shard hid the pack problems of all others

- Class: PROMISE
- State: fixed
- Found by: a review of monitoring
- Test: `TestUnavailableShardHidesNoPackProblemOfAnother` (internal/admin)
- Cost: none

The diagnosis used the cluster's pack totals, which are unknown while any shard is. Unreadable packs were therefore not reported during the outages that cause them.

It now uses the counts of the shards that report. `.clusters.a.packs` stays `null` until all do. This was not reproduced on real processes.
