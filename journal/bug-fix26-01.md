# fix26-01: nodes that got SIGTERM half a second apart did not wait for the later ones

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix for fix22-02
- Test: `TestStaggeredShutdownFinishesTheUploadsOfTheLastNode` (test/simulation)
- Cost: a stopping node polls every node of its cluster for as long as any is finishing requests

Six nodes were stopped 0.4 to 0.5 s apart. Of 48 uploads through the last one, 23 got 500 or 503, and one shard could not return one node short.

The wait of [fix22-02](bug-fix22-02.md) stopped polling a peer at its first empty reply, so one that had no signal yet counted as finished.

A node now polls all peers in rounds, until a round finds none that is finishing requests.
