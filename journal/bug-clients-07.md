# clients-07: HAProxy refused a request just after the primary died

- Class: PROMISE
- State: fixed
- Found by: an independent test of the clients
- Test: `TestWriteIsHeldAfterItFindsEveryNodeDead` (internal/deploy)
- Cost: a 503, SlowDown included, is retried once for each configured node and three more times, instead of three times

A request was held only if no node was up when it arrived. Otherwise it used its three retries on dead nodes and got 503.

It now has enough retries for every node, and then reaches a backup server: a frontend of the same HAProxy that holds it. The first attempt failed its test, because the fix of clients-01 marked that server down too.

Its case passes: all 327 uploads succeeded.
