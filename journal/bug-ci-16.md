# ci-16: a refused write reports the wrong epoch or cluster

- Class: PROMISE
- State: fixed
- Found by: the seeded simulation, in a failed CI run
- Test: `TestRepeatedWriteReportsTheEpochOfItsLastAttempt`, `TestRefusedWriteReportsTheClusterThatItRead` (test/simulation)
- Cost: none

With seed 44, a self-copy got 404 from "the primary of epoch 2" after epoch 3 had served a request. No write was accepted in the old epoch.
That seed then passed 100 runs, so the cause was found from the code. Instrumented runs of the seed show second attempts that still carry the first one's lease, and the two tests force each case.

**Cause.** A shard refused the first attempt because the record had changed. The second attempt ended at its read, seconds later, and the response kept the lease of the first.
Without an earlier attempt, such a refusal had the opposite error: it reported the node's role at the time of the response, although it may have read the other cluster in the previous epoch.

**Fix.** Each attempt starts without a role. A refusal that follows from a read reports the cluster and epoch of that read, and `primary` only if that lease still holds, as a GET does.
