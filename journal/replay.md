# A CI result that repeats

## Problem

Three of five CI runs failed on a commit that had just passed. A seed fixed the faults and the requests, but not the order of goroutines or the nodes' random numbers,
so each run of CI was a new search with about 1,000 chances to find a rare bug. The property tests drew new inputs too.

## Options

| Option | Result |
|---|---|
| Inject a random source into the nodes | Not built. Raft and Pebble draw their own, and the order of goroutines, `select` and maps would remain |
| An overlay on the runtime, with `cryptotest.SetGlobalRandom` and a collecting goroutine in each seeded test (commit 64c2604) | 28 of 28 seeds repeated their logs. It covered only the seeded tests, and the scenario tests and Raft tests had failed CI too |
| The same overlay, with the seeding and the collections moved into `synctest.Test` | Chosen. No test changes, so it covers any package. Every test of the simulation repeated its logs |

The overlay's main edits came from that commit's trial and error: maps whose keys are addresses share one hash, the scavenger never wakes, and the global run queue yields one goroutine at a time.

## What was new, and what failed

- A collection runs when the bubble is idle and has allocated 320 MiB [in large objects](bug-ci-21.md). Virtual time was no usable trigger, because tests sleep for milliseconds or for days.
- `t.Parallel` does nothing, and random numbers outside a bubble are seeded too. Otherwise the order of a table's subtests decides which one pays for lazy initialization, which shifts its random numbers.
- Each process has its own temporary directory, because a name that is taken costs `os.MkdirTemp` another number.
- A map table of 32,768 slots, as in that commit, overflowed a 16-bit field in four tests with large maps. 8,192 is the largest size that does not.

## Decision

The gate replays, and `.ci/run search` looks for new failures on the ordinary runtime. The README's test command stays on the ordinary runtime, because the overlay is tied to one release of Go.
A replayed test does not depend on its speed, so it runs at the lowest priority beside the tests on real processes, which mostly wait. That overlap is most of the saving in time.

## The race detector

`go test -race ./internal/replication` crashed in three of three runs, with `ThreadSanitizer: CHECK failed` or a SIGSEGV, and never with a report of a race.
The cause is in Go 1.26.8. `timer.unlockAndRun` runs a bubble's timers under the single context `bubble.timers.raceCtx`, whereas other timers use that of their processor.
A goroutine that receives from an expired timer's channel runs that timer itself, so two threads can use the context at once. This needs nothing but the standard library:

```go
synctest.Test(t, func(*testing.T) {
	for range 8 {
		go func() {
			for range 100_000 {
				<-time.After(0)
			}
		}()
	}
})
```

| Flags | Result of 10 runs |
|---|---|
| `-race -cpu 6` | 9 failed checks, 2 of them the one of the replication tests, and 1 SIGSEGV |
| `-race -cpu 1` | All pass. A planted race in a bubble is still reported |

[Issue 78156 of Go](https://github.com/golang/go/issues/78156) reports a failed check under `testing/synctest` too.

One of the runs that crashed also failed `TestLargeBodiesTakeThePackedRouteOnAnAmpleLink/videos`, on an uncommitted tree: no pack was built. That has not recurred, and its cause is unknown.
The test passed 150 ordinary runs, 120 schedules, and 75 runs with the race detector, 27 of them at commit 45088052. Those 75 built 6 to 8 packs each, so the test has no narrow margin.

## The length of a run

At commit d468c6b a run took 944 s on 32 cores with warm caches: 462 s of simulation and then 211 s of defects, beside 508 s of tests on real processes, and 271 s of the step `test`.

| Option | Result |
|---|---|
| Make a seed cheaper | Not built. Three seeds took 8 to 13 s of CPU time each on a busy machine. The profile is flat: the largest entry, clearing memory, has 9% |
| Run `test` beside the simulation | Not built. It would add load to tests that depend on real time |
| Run the defects first, and the simulation last | Chosen. The simulation can use every core that the other list releases. The gain was not measured on an idle machine |
| Run the three largest client tests one at a time | Chosen for the disk: the peak of `interop` fell from 20 to 15 GB. They still end before OpenTofu's test, whose provider sleeps for 55 s |
