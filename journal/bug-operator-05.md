# operator-05: `node add` of a leaving node exits with 0 and lets it retire

- Class: WRONG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestLeavingNodeCannotBeAdded` (internal/control/coordinator)
- Cost: none

`node add a2` after `node remove a2 --no-wait` waited until a2 was retired, and exited with 0.

`ChangeNodes` ignores an added node that is a member, and a leaving node still is one. `node add` and `node replace` now refuse such a node before they change anything, and check again
after the submission and after the wait, for a concurrent removal. `node replace a2 a2`, which only removed a2, is refused too. A removal still cannot be cancelled.
