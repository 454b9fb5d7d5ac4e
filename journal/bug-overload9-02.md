# overload9-02: one user's excess listings delayed all its requests by up to 30 s

- Class: PROMISE
- State: fixed
- Found by: an independent test of fair admission
- Test: `TestOverloadedNodeDoesNotQueueForTheProcessors`, `TestExcessListingsAreRefusedWithoutOtherRequests` (internal/gateway)
- Cost: fewer listings succeed under such a load, because the other requests are served

The only user offered 1,500 listings of 1,000 entries a second to a node with one thread, beside 400 small requests. Nothing got `SlowDown`. The median latency rose to the client's timeout of 30 s.

**Cause.** The excess waited for the processors, in a queue that has no timeout and precedes the queue that has one. In the latter, the user's reads and writes also waited behind its listings.

**Fix.** An overloaded node skips the first queue and releases its waiters, and a user's listings have their own account in the second.

| Build, one run each | Listings that succeeded in 14 s | Failures of 5,617 other requests | Their median after 3 s |
|---|---|---|---|
| Before fair admission | 6,313 | 3,047 | 0.04 to 14 s |
| With it | 5,937 | 2,650 | 8 to 30 s |
| Refusing at the first queue (not chosen) | 6,165 | 3,971 | 0.04 to 9 s |
| Skipping it, without the release | 4,551 | 0 | 0.4 to 1 s |
| Fixed | 5,065 | 0 | 0.4 to 0.8 s |

Without the release, the requests that waited as an overload of small writes began took 11 s instead of 2 s.
