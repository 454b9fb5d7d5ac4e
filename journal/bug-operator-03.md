# operator-03: a second `rebuild` on the same nodes reported a complete copy

- Class: PROMISE
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestRepeatedRebuildReportsOnlyACopyThatServes` (test/operation)
- Cost: none

Once a cluster had been rebuilt, `rebuild` took any list of members for a repetition of that run, and exited with 0 although the cluster was empty or the nodes belonged to the other one.
It now refuses nodes of another site, and accepts members only while the rebuild is running or the cluster serves every shard.
