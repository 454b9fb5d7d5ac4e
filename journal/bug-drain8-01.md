# drain8-01: on a slow link, new keys drain before overwrites, and a link failure repeats their bodies

- Class: PROMISE
- State: fixed
- Found by: a drain on real processes over a 2 MB/s link, whose backlog stayed constant for 20 s
- Test: `TestBodiesOfAbandonedPacksShipInOrder` (internal/replication)
- Cost: a batch with plain bodies waits for the packs of earlier batches

One shard drained 1,500 overwrites and 6,000 new keys of 8 kB, with a round trip of 40 ms. Each figure is from one run.

| | Before | After |
|---|---|---|
| New keys that arrived before the last overwrite | 4,202 | 0 |
| Time until the backlog first fell | 24 s | 4 s |
| Duration | 35 s | 34 s |
| Duration if the link fails for 7 s in every 20 | 68 s | 50 s |

**Cause.** Small bodies start on the [packed route](sender-built-packs.md), whose window admits 64 MiB. On a scarce link all those packs are abandoned together,
and their batches then competed for the link in any order. Answers are acknowledged in order, so a failure discarded all that had overtaken the first batch.

**Fix.** A batch with plain bodies takes its slots only after every earlier batch. One whose pack has arrived sends only records, and still waits for none.
