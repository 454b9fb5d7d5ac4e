# record6-02: a request with two keys says `pulled: true` although it missed a change of one

- Class: WRONG
- State: fixed
- Found by: an independent check of the clients' record
- Test: `TestPullIsSkippedUntilThePeerShardReturns` (internal/replication), `TestSkippedPullMakesAnotherPullIncomplete` (internal/gateway)
- Cost: such a request says `incomplete` even if the key that it could not pull had no unshipped change

The old primary returned with leaders for only some of its shards. A copy or DeleteObjects that pulled one key, and could not pull another, said `x-epochstore-pulled: true`.

A shard whose peer had not returned gave the same result as for a key that needs no pull. It now gives `PullSkipped`, which turns the request's `true` into `incomplete`, and alone gives no header.
The result is sent from cluster version 3, because an older gateway reports every unknown result as `true`.
