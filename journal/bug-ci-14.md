# ci-14: checks of planted defects depend on the first failing seed

- Class: PROMISE
- State: fixed
- Found by: a full CI run
- Test: `TestSimulatedDisastersCatchDefects` (test/defects)
- Cost: none

With the defect "a restore ignores collected deletes", the simulation failed, but with another symptom than the expected one: unreadable packs instead of differing clusters. That happened in 9 of 16 reproductions.

**Cause.** The check ran two seeds and stopped at the first failure. A seed fixes the workload but not the schedule, as in [ci-9](bug-ci-9.md).

**Fix.** Every check of a seeded simulation now searches further seeds for the same output. It therefore shows that the simulation can find the defect, and no longer that the default two seeds do.
