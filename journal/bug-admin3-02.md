# admin3-02: a node that died while a replica moved to it could not be removed

- Class: HANG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestMoveToARemovedNodeIsRedirectedOnceThatNodeIsDown` (internal/control/coordinator)
- Cost: none

The new node of `node add` or `node replace` died during a copy. Its own removal then waited for the whole repair delay, while a shard stayed at two copies beside an idle node.

A shard makes one move at a time, and the move to the dead node never ended. Only a lost node's replica could be moved meanwhile.

`planEvacuation` now also moves the replica of a node that is leaving and down. A move to a leaving node that runs still ends first.
