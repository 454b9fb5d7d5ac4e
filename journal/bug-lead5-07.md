# lead5-07: a node wrote all queued fragments to a slow disk before it closed

- Class: HANG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestCloseDiscardsThePiecesThatWaitForASlowDisk` (internal/pack/packstore)
- Cost: none

With a pack disk of 1 MB/s, a SIGTERM took 61 s and the node exited with status 1.

`Store.Close` canceled the incoming streams, but a stream looked at its context only when its queue was empty. It now does so before each piece.

On real processes with the same disk, the node exits with status 0 after 1.5 s.
