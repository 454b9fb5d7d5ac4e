# slow9-01: a write waited 283 ms while leadership moved away from a slow disk

- Class: PROMISE
- State: fixed
- Found by: `TestWorkMovesAwayFromSlowNodeAndBack/sync` (test/simulation), in about 1 of 48 runs
- Test: `TestRejoiningSlowVoterDelaysAWriteOnlyForItsGracePeriod`, `TestAppendIsTrimmedOnlyIfItSpansTheCommitIndex` (internal/multiraft)
- Cost: none measured

A node that is marked slow may delay a commit by 10 ms, and the test allows a request 250 ms. A replayed run with debug logs showed what the write waited for.

| Wait | For what |
|---|---|
| 86 ms | The transfer of leadership. The slow leader had let its own replica rejoin, so its last entry committed only at the next tick |
| 4 ms | The election and the gateway's retry |
| 93 ms | The healthy follower discarded the append that held the write, which the new leader repeated only after a heartbeat |
| 100 ms | The new leader's first tick had let the slow voter rejoin, so the commit waited for the next tick |

**Causes.**

1. An excluded voter rejoins if it has what a quorum had at the previous tick. Its mark is then still an exclusion, so a missed grace period, which only set that mark, had no effect until the next tick.
2. A new leader passes a delayed acknowledgement to Raft with a lower index, and Raft sends the entries after that index again, together with new ones.
   If the follower's commit index is higher than the append's start, Raft discards the whole append. Here it held entries 31 to 33, and the commit index was 31.

**Fix.** A missed grace period ends the rejoining at once, as the next tick would have. A follower removes the committed entries from such an append and accepts the rest.

**Result.** On the ordinary runtime 300 of 300 runs passed with the first fix, and 250 of 250 with both. Under replay, 2 of 74 schedules took 283 ms before. With both fixes the longest request in 56 schedules took 202 ms.
A voter that is not marked slow yet may delay a commit by two ticks, 200 ms.

Encryption's syncs were a wrong guess: the healthy nodes committed within 7 ms during the wait. The commit that first exposed the bug was not determined.
