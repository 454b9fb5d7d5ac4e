# ci-overtaken-delete: a batch of bodies took a slow link before the last deletes

- Class: PROMISE
- State: fixed
- Found by: CI, under one replayed schedule
- Test: `TestCorrectionsDoNotWaitForAnInterruptedRound` (internal/replication)
- Cost: a round's second pass starts once the link has admitted the first. Not timed

On a link of 41 kB/s a delete shipped in 2.6 s, behind 198 kB of bodies. The ordinary runtime showed it in 1 of 240 runs.

**Cause.** Each batch asks for the link on its own goroutine. The link serves records first, but only those that have already asked.

**Fix.** The passes with bodies start only after every batch of the first pass has been admitted.
