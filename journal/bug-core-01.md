# core-01: a node applied an abandoned write in the next epoch

- Class: LOSS
- State: fixed
- Found by: an independent test of the core
- Test: `TestSwitchoverDropsAbandonedWrite` (test/simulation)
- Cost: a write that crosses an epoch takes 25 ms longer, and gets 503 if its client has half-closed the connection

Deletes that timed out while a switchover held them removed 28 and 42 of 60 later uploads. Nothing told a waiting write that its client had gone.

Before a write commits in a later epoch than that of its arrival, the node now reads from the connection, and drops the write if that is closed.
A half-close looks the same as a close. Such a write gets 503 and has no effect; within one epoch it is applied (`HalfClosedWrite` in test/protocol). See also [sdk-03](bug-sdk-03.md).
