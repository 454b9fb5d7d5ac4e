# fencing-11: A short rollback of one replica loses writes while the other holder is absent

- Class: LOSS
- State: open
- Found by: a review of the documented limits, and an independent test of fencing
- Test: `TestRollbackWithoutWatermarkWaitsForTheAbsentReplica` (internal/multiraft)
- Cost: none
- Known issue: If a node's disk is rolled back by a few seconds, and the only other replica with those writes is down when it starts, the writes are lost even if that replica returns.

On real processes, 20 of 20 acknowledged objects answered 404 after the intact disk had returned, and its replica never rejoined.

A bare quorum and the watermark confirm a replica, and the watermark lags by a few seconds. The vote floor also lapses after a minute. Without both, a cluster could not return one node short.
A fix that keeps this must record an absent replica in the control group before a write is acknowledged without it. That was not attempted, for lack of time.
