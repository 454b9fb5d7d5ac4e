# fix1-02: an upload that spans a switchover commits after its client has gone

- Class: LOSS
- State: fixed
- Found by: an independent test of the fixes for clients
- Test: `TestLaterAttemptOfAWriteProbesAgain` (internal/s3)
- Cost: 25 ms for each attempt of a write that has outlasted its epoch

The fix of [core-01](bug-core-01.md) probed the connection once per epoch. An upload whose body was then copied to the new primary committed 7 s after its client had closed, over a later write.
Every attempt of such a request now probes again. The same test also found [apps-08](bug-apps-08.md), and that the manual did not state the 5 s before which an abandoned copy is still applied.
