# recovery-05: `shard restore` deleted retained copies that no purge covered

- Class: LOSS
- State: fixed
- Found by: an independent test of recovery
- Test: `TestPurgeHistoryDistinguishesCollidingPrefixes` (internal/shard)
- Cost: format: from cluster version 3, each shard keeps one small row per distinct purged prefix, without a bound

A replica missed 10,000 purges of another bucket. A restore from it deleted 27 of its 60 retained copies.

The purge history had 65,536 slots, and a slot that had evicted a prefix matched every key. From cluster version 3, which `CollectTombstones` carries,
each prefix has a row under its whole 64-bit hash.

Older slots are still read, and the prefixes that they evicted cannot be recovered. So a replica that missed thousands of purges before the upgrade can still lose copies in this way.
