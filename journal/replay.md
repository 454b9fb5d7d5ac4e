# Making a seed repeat its run

## Problem

A seed fixed the faults and the requests, but not the run. The first two failures of `TestSeededProcedures` both passed when their seeds were run again, and both were real.

## Options

| Option | Result |
|---|---|
| Inject a random source into the nodes | Not built. 37 files of the product draw random numbers, and so do Raft and Pebble. It would leave the order of goroutines, `select` and maps |
| `testing/cryptotest.SetGlobalRandom` | Needed, but it covers only `crypto/rand`, and excludes parallel tests. So each seed needs a process |
| Add an overlay on the runtime: one stream for `rand`, `select`, timers and the run queue, no preemption by time, collections only while the bubble is idle | 0 of 6 passing seeds repeated their logs |
| Also create no real file during a run, and fix the runtime's start seed | 0 of 2 |
| Also give every pointer, channel and interface key the same hash | 22 of 25 |
| Also restore the stream after each collection, and hide `getrusage` | No effect: the same digests recurred |
| Instead, never wake the memory scavenger | 59 of 60 |
| Also take one goroutine at a time from the global run queue | 28 of 28 |

The main cause was the order of maps whose keys are addresses. The transport, the in-memory network and the standard library's `context` all iterate over such maps.
The guess before it, that `os.MkdirTemp` drew from the stream when a name was taken, was a possible cause but not a sufficient one.
A trace of every goroutine switch showed the rest: the scavenger took one of the 128 slots in a batch from the global run queue.

## Decision

`internal/tools/simulation/replay` builds with the overlay and runs one process for each seed. The product is unchanged. The first build takes 5 minutes of processor time,
because every package depends on the runtime. A release of Go that moves an edited line fails the command with that line's text. `-repeat-first N` repeats N runs and compares their logs.

One processor without preemption cannot show a data race. `go test` therefore still runs its seeds on the ordinary runtime.
