# storage-K01-crash: damage to the last writes before a crash stops shards that lost nothing

- Class: HANG
- State: fixed
- Found by: a failure of `TestUnshippedObjectsSurviveDamagedCommandsOnEveryNode`
- Test: `TestShardRecoversFromOneIntactCopyOfAnEntryWrittenDirectlyBeforeACrash` (internal/multiraft)
- Cost: from cluster version 3, a log record of a few bytes per replica in each sync, instead of each tick

This was a regression of the fix for [storage-K01](bug-storage-K01.md), and was never released. A cluster was killed directly after a write, and each node had a different one of the last three entries damaged.
Every entry had an intact copy, but five of six shards reported `DisksOutdated` and elected no leader. Under processor contention that happened in 24 of 30 runs.

The record of every replica's last entry was appended once per tick and without a sync, so an idle node stored it up to a second after it had acknowledged the entries.
After a crash in that interval no such record followed the gap, and every replica of the node had to assume a lost tail.

The record is now part of each sync that the Raft loop requests, so it is durable before the entries are acknowledged.
