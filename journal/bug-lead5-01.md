# lead5-01: live objects may have been unreadable after a restore of three of four nodes

- Class: LOSS
- State: not reproduced
- Found by: an independent test of the operator's tools
- Test: none
- Cost: none

Two fuzz runs stopped with `PacksUnreadable` before their keys were checked. In both, the wiped cluster had drained superseded changes shortly before.

On 2 x 4 real processes under load, three nodes of a standby with retained copies were wiped and restored. `PacksUnreadable` appeared. `verify --bodies` named 47 retained copies and no live object, and all 780 reads of both clusters were correct.
The problem ended 25 s after the retention had expired. Three restores of a primary, each interrupted by a kill of all nodes, ended healthy with correct keys.

Only retained copies were lost, as the manual says of `--write-off`. The data of the two original runs no longer existed.
