# late-policy: a delayed bucket change replaces later ones

- Class: SECURITY
- State: fixed
- Found by: the simulation, in repeated runs of CI
- Test: `TestDelayedChangeDoesNotReplaceALaterOne`, `TestDelayedChangeDoesNotCommitInALaterEpoch` (internal/control)
- Cost: submissions carry their origin, checked from cluster version 3. Concurrent changes of one bucket are submitted again, and get 503 after 2.5 s of conflicts

A PutBucketPolicy got 500 during a partition. After a failover and three acknowledged policies, the network delivered it, and the control group applied it.
A submission named neither its epoch nor the state that it was meant to replace.

Each submission now carries an `Origin`: the submitter's revisions and, for a user's change, its lease's epoch. It has no effect in another epoch, or if its target has changed since.
A submitter that still waits repeats it from the new origin, and an abandoned one is never repeated. The epoch alone would not do, because the same delay can reorder changes within one epoch.
All seven bucket settings, `DeleteUser` and `ChangeSettings` had the mistake.

`TestSeededFaultsOnALongLink/seed=28`, unchanged, failed 9 of 100 runs at 0cf10cc and 0 of 100 with the fix. It has not been shown on real processes.
