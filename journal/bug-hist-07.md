# hist-07: `restore` cannot find a version beneath a self-copy

- Class: WRONG
- State: fixed
- Found by: an independent test of the core
- Test: `TestRestoreFindsAVersionBeneathASelfCopy` (test/simulation)
- Cost: none

A self-copy is listed at the position of its source, and the search stopped at the first version of another epoch. It now passes those of later epochs.
