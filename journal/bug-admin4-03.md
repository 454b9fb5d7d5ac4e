# admin4-03: a node that started on a full data disk logged nothing and ignored SIGTERM

- Class: HANG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestStopEndsABlockedStart` (cmd/epochstore)
- Cost: none

The node was still running 100 s after the signal. Its start waited for space for the index, and the timeouts of [fix16-03](bug-fix16-03.md) began only after the start.

A start now has one minute to end after the signal, and the process then exits with status 1. A write of the index logs that it waits for space.
