# fix5-03: the successor of the witness is not awaited once the replaced witness has returned

- Class: LOSS
- State: fixed
- Found by: an independent test of the fix for fix4-01
- Test: `TestMergeAwaitsTheSuccessorOfTheWitness` (internal/control)
- Cost: none

The fix of [fix4-01](bug-fix4-01.md) awaited the successor only while the replaced witness was still awaited. If that one had started again and transferred its outdated watermarks,
a cluster on old disks reported its epoch as drained, and 200 acknowledged objects answered 404.

The merge now awaits any successor that it did not know, unless the returning cluster has been promoted or rebuilt since.
On real processes the cluster now serves nothing, and its epoch stays undrained.
