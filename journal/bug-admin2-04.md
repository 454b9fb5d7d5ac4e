# admin2-04: a node that knows none of the current control voters never rejoins

- Class: HANG
- State: fixed
- Found by: an independent test of upgrades and the operator's procedures
- Test: `TestNodeFetchesTheCatalogFromANodeThatItDoesNotKnow` (internal/control/coordinator)
- Cost: none

After all data nodes had been replaced, the witness did not rejoin, either on an empty disk with its first file, or on an intact disk after a bucket had been created.
The fix of [operator-04](bug-operator-04.md) covered only an empty node with a recent file.

The leader offers its configuration to silent nodes. A node adopts one only with its catalog, which it fetches from the leader, but it learned the leader's address only from that adoption.

A node now passes the members of an offered configuration of its own history to the transport before it fetches the catalog. On real processes, the witness rejoins in both cases.
