# fix2-03: An idle cluster that was stopped gracefully cannot return one node short

- Class: HANG
- State: fixed
- Found by: an independent test of the unreleased fixes
- Test: `TestIdleShardReturnsOneNodeShortAfterGracefulStops`, `TestRollbackAfterGracefulStopsWaitsForTheOtherHolder`, `TestWatermarkExposesTheBackupOfAGracefullyStoppedReplica` (internal/multiraft)
- Cost: one log sync at shutdown

This was a regression of the fix for [fencing-11](bug-fencing-11.md), and was never released. Two intact replicas with every write answered 503 until the third started.

The nodes that stopped later committed empty entries, for the first node's absence and for elections. Their watermarks passed its log, so it no longer counted toward a bare quorum.

Those entries cannot be left out: they are what exposes a snapshot of an idle replica that is restored after further writes. A replica now records a graceful stop in its log, and clears
that record before it acknowledges anything again. If both replicas of a bare quorum have the record, the peer may lack entries without commands. A replica that is unconfirmed or behind writes no such record,
so a restart does not make an old disk trusted. On real processes, two nodes served all 16 objects after 1.5 s.

A backup of a stopped node has the record too. The leader therefore appends an empty entry when its quorum returns while a voter is absent, and the watermark exposes that backup a few seconds after the restart.
Those seconds belong to [fencing-11-window](bug-fencing-11-window.md). Before cluster version 3 a peer cannot say how it stopped, so only the replica's own record counts.

A replica that missed a write, as in a stop under load, still does not count. That is the stated cost of fencing-11.
