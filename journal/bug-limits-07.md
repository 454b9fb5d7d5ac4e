# limits-07: partly received videos take the standby's free space, and none completes

- Class: HANG
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: `TestReplacedVideosShipToAStandbyWithRoomForFew` (test/simulation), `TestTokenHasOneHolderWhileChunksAreRefused` (internal/replication)
- Cost: until 30 s after a refused chunk, a cluster ships one object over 1 MiB at a time. A full disk drops a paused transfer after 10 to 30 s instead of 15 minutes. RPC 950, from cluster version 5

After a link outage, the standby received a third of each of six videos and reached its reserve. It had room for two, and each completed one would have freed its predecessor.

**Cause.** All shards ship their large objects at once, and every retry renewed each partial copy, so the standby never dropped one.

**Fix.** A refused chunk makes large objects need one token for the whole sending cluster, which the leader of shard 0 grants in order. Only its holder renews its partial copy, and a full standby
drops the others. A holder that gains no chunk in 90 s gives up, and waits 30 s so that its own copy goes too. The original case passes on real processes.

**Rejected by reasoning.** Reserving an object's space at the receiver needs an exact model of free space across nodes, codes and unreclaimed packs. One transfer for each shard still deadlocks with
80 shards. Random backoff ends only probably.

**Limit.** A pack that mixes a dropped copy with live chunks frees its space only when it is rewritten. In a first form of the test, whose disks had no reserve for that, one video waited 110 s.

**Independent test.** Replaced videos shipped, and so did uploads beside an object that never fits, but only between its attempts: see [space11-02](bug-space11-02.md).
