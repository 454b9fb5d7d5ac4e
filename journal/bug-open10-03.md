# open10-03: the only user's sustained overload waited 4 s instead of being refused

- Class: PROMISE
- State: fixed
- Found by: a review of the tests that fair admission had rewritten
- Test: `TestSustainedOverloadOfTheOnlyUserIsRefusedQuickly` (internal/gateway)
- Cost: after a refusal, that user gets `SlowDown` for further requests that could have succeeded within 3 s

Before [fair admission](fair-admission.md), a test required a queue of at most 1.1 s after 10 s at twice the capacity. Its replacement measured only the queue at the shards, and allowed a p99 of 5 s.

**Cause.** A timeout shortened the gateway's queue to 750 ms for only 5 s. The queue then grew to 3 s again, for as long as the overload lasted. With one user it orders nothing, so it was only delay.

**Fix.** After a refusal, the only user's requests wait at most 80 ms, and each further refusal renews that. It ends with the overload.

| In virtual time, from 9 to 25 s at 2 and 5 times the capacity | Slowest success | Slowest refusal | Goodput |
|---|---|---|---|
| Before | 4.0 s | 3 s | 100% |
| After | At most 1.1 s | At most 0.1 s | At least 99% |

Nothing changes before the first refusal, so a request can still take 4 s in the first seconds of an overload. A gateway cannot tell those from an election, in which a wait is better than a failure.
With several users the queue stays, because it is what orders them. A first version kept the short timeout for 5 s after the overload, and refused 313 requests in the next stall.
