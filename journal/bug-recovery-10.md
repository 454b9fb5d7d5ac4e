# recovery-10: lost bodies stalled the packing of other objects

- Class: PROMISE
- State: fixed
- Found by: an independent test of recovery
- Test: `TestLostBodiesDoNotStallThePackingOfOthers` (test/simulation)
- Cost: while the link is cut, the packer leaves a corrupt body that follows a lost one to reads and the scrub

With the link cut and 40 bodies damaged on every replica, other objects were not packed after 90 s. In every round the packer waited 4 s for the other cluster, once for each lost body.

A round now stops recovering bodies of the log once its failed attempts have taken 2 s, and packs the intact ones.

Its case passes: the intact objects were packed after 9 s.
