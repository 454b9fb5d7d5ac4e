# ci-17: the simulation expects a change of policy to succeed during faults

- Class: PROMISE
- State: fixed
- Found by: the seeded simulation, in a failed CI run
- Test: `TestSeededFaults` (test/simulation)
- Cost: in each seed, the faults begin one change of policy later

Seed 87 failed with "no revocation by policy was acknowledged" in 9 of 36 runs.

**Cause.** The test was wrong. That seed crashes the primary about 0.1 s after the load starts, during the first change of policy. In the two runs that were traced, each of the 52 later attempts reached a node that was down or held no lease.

**Fix.** The faults begin only once the first revocation is acknowledged, and the test fails if none is. Every seed thus checks a revocation throughout its faults.
