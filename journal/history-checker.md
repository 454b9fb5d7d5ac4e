# Checking a history of a hundred million operations

## Problem

One checker has to judge a chaos run with many unknown outcomes and a benchmark with 10^8 operations, in which the hottest key
takes about 4% of them. A search for a linearization cannot do the second.

## Decision

Replies carry versions, so the order is claimed and only has to be verified. For each key, `internal/history`:

1. attributes every register that a read saw to an acknowledged write, or matches it one-to-one to a write of unknown outcome;
2. sweeps over time with one lower bound per cluster and register, which covers real-time order, staleness and regression;
3. replays the commits in version order and compares the result with the final reads. It does not call `object.Merge`.

That is O(n log n) with 88 bytes per operation. Small histories also go through porcupine, per key and epoch, on values only, so a
server that misreports versions is still caught. The search stops after a number of steps, not a time, so a seed's verdict is reproducible.

Several generators were first meant to send their histories to the coordinator, which needs a bound on clock offsets and 9 GB for
one large run. Giving each generator its own keys removed both needs. Every generator draws the whole Zipf sequence and drops what it
does not own, so the skew is unchanged. Sixteen generators checked 102,922,407 operations; the final reads took minutes, the check seconds.

## What was wrong at first

- An unknown write was assumed to commit in an epoch of the cluster that it was sent to. A switchover forwards requests, so that
  is false, and the constraint had to go.
- DeleteObjects had no version in its reply and needed three special cases. The server now names the version, and they are gone.
- "No acknowledgement after the fence" cannot be observed in general: a paused process may deliver a valid reply late. The rule is that
  no request that *began* after a newer epoch served a client succeeds in an older one. `MaxReplyDelay` tightens it where nothing pauses.

## Limits

- A delete of unknown outcome has no version and a 404 names none, so the sweep lets one such delete explain any later absence of its key.
  The search uses it only once per epoch.
- With 50% uploads, a backlog has half as many objects as changes only if most uploads create keys. Deletes then outnumber hot uploads,
  and about two thirds of the hottest keys are deleted at any time, so edits redraw deleted keys. 2 to 3% of writes still get a 404.
- With several generators, fencing is checked across the keys of each generator, not between generators.
