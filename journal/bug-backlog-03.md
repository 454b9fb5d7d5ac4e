# backlog-03: `drain-report` lists an applied upload as superseded

- Class: PROMISE
- State: fixed
- Found by: an independent test of large backlogs
- Test: `TestFirstEntryOfAKeyFollowsTheEarlyResultOfItsSecond` (internal/shard)
- Cost: a few row reads for each superseded upload while the round has later early results

A change of leader gave a key two dirty entries. The second drained early, and a user then overwrote the key. The report called the upload superseded, and `restore` found no copy.

**Cause.** When the first entry's turn came, the record was the peer's, so every register counted as superseded. Only a deferred entry was compared with a later one.

**Fix.** `ComputeResult` counts the entry as applied if the key's later entry of the same epoch has an early result with nothing superseded, and no copy is retained. The leader computes results, so no log entry changes its effect.

**Independent test.** The original case passes on real processes, and a review of the change found no fault.
