# ci-21: a replayed seed does not repeat its run

- Class: PROMISE
- State: fixed
- Found by: `go tool replay -repeat` with 20 seeds, of which one differed
- Test: `TestSeededFaults` (test/simulation), with `go tool replay -repeat`
- Cost: none

Seed 4 ended with other digests in one of 18 runs.

**Cause.** A replayed bubble collects garbage at its first idle moment after a fixed number of allocated bytes. That number differed between runs, and seed 4 passed the threshold
by about as much as it varied. A collection empties every `sync.Pool`, and new values draw random numbers. The run that differed was not traced, so this is inferred from the figures below.

| Source of the variation | Fix | Range of the count at the first collection, and at later ones, in bytes |
|---|---|---|
| | None | 2,028; 1,536 |
| The runtime grows the caches of type assertions at random times | They are not counted | 258; 48 |
| A node's report had the digits of the real process's CPU time and memory | The simulation injects constants | 500; 1 |
| A few small objects, probably of maps whose keys are addresses | Only objects of 256 bytes or more count | 0; 0, in 10 runs |
