# failback9-01: `compact` waited for the slow checkpoints of a periodic erasure

- Class: HANG
- State: fixed
- Found by: an independent review of a `compact` that took minutes
- Test: `TestCompactHurriesAPeriodicPassThatAwaitsCheckpoints` (test/simulation)
- Cost: none

A `compact` that began during a periodic pass did nothing for 29 s on an idle deployment with one object. A lagging follower extends that to eight checkpoints, or four minutes.

**Cause.** `compact` waits for a pass in progress, and shortened only the pauses of its index rewrite. That pass first waits for checkpoints, which it requests at most every 1/256 of the deadline.

**Fix.** While a `compact` waits, a pass requests checkpoints without an interval.
