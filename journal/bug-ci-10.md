# ci-10: tests start before a new deployment has completed its first copy

- Class: PROMISE
- State: fixed
- Found by: a failed CI run
- Test: `TestCommandsFollowAFailoverAndItsDrain` (test/monitoring)
- Cost: none

The test uploaded 40 objects, and `status` showed a backlog of 47.

**Cause.** Each shard of a new deployment copies its records to the first incarnation of its peer. It usually has none yet, but it accepts writes before that scan.
The test made its uploads within half a second of the start, and one shard then added a second backlog entry, in epoch 0, for each of its objects. That loses nothing, and the entries ship like any others.
With one shard's scan delayed until it had two objects, the test failed in the same way in 3 of 3 runs.

**Fix.** `testcluster.Start` now waits until every shard of a new deployment has completed that copy and every replica has caught up, so no test of real processes races with either.
With the same delay the test passed 3 of 3 runs. No assertion has changed.
