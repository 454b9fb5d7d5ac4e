# 21.4: Full strength is reported for packs that lack fragments

- Class: LOSS
- State: fixed
- Found by: an independent test of storage and recovery
- Test: `TestRestoredShardRegainsFullStrength` (test/simulation)
- Cost: more frequent inventories, and a marker file under `corrupt/` for each damaged fragment

A shard was restored from a replica that had missed two repairs of each pack. Status reported full strength, and a restart deleted the good fragments as orphans.

A disk's inventory stayed valid although the restore had replaced the table. It now holds for one generation of the tables. Files from before a restore stay until every
fragment of their pack is confirmed, and an unreadable pack adopts them. Reads, `disk scrub` and `verify --bodies` report absent files.

The case passes on real processes: all 3 expectations hold.
