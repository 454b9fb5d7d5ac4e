# fencing-11: A short rollback of one replica loses writes while the other holder is absent

- Class: LOSS
- State: fixed
- Found by: a review of the documented limits, and an independent test of fencing
- Test: `TestRollbackWaitsForTheOtherHolderIfThePeerWasAbsent`, `TestVoteFloorOutlastsTheAbsenceOfItsSource` (internal/multiraft)
- Cost: a shard stays unavailable if a replica that missed writes returns to a restarted peer while the third is down, or if the only replica with the latest entry fails directly after the others have started. One empty entry per shard when a replica falls silent

On real processes, 20 of 20 acknowledged objects answered 404 after the intact disk had returned, and its replica never rejoined.

A bare quorum and the watermark confirmed the rolled-back replica, although its peer had been down for seconds and could not have the writes. The vote floor also lapsed after a minute.

A bare quorum now counts only peers whose logs reach the replica's watermark. A leader appends an empty entry when a voter falls silent, so the watermarks record the absence in
the control group even if the shard is idle. A cluster whose replicas were current still returns one node short, also after [graceful stops](bug-fix2-03.md). The vote floor no longer lapses.
For the seconds before the absence is recorded, see [fencing-11-window](bug-fencing-11-window.md).

`TestFollowerCatchesUpPastBodyWithoutIntactCopy` started exactly such a pair of replicas and required a leader. It now stops its nodes before they report the watermark.
