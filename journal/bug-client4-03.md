# client4-03: HAProxy turned a 503 after "100 Continue" into a 500 or a stall

- Class: PROMISE
- State: fixed
- Found by: an independent test of the clients
- Test: `TestRefusalAfterContinueAsksForNoRepetition` (test/simulation), `TestCopyRefusedAfterAnInterimResponseAsksForNoRepetition` (internal/s3)
- Cost: none

Of 3,202 requests with `Expect` that a node refused after its `100 Continue`, 3,183 got HAProxy's own 500 and 19 stalled.

HAProxy frees its copy of a request at the first response, even an interim one, but still repeats the request after a 503.

A node that has sent `100 Continue`, for `Expect` or during a long copy, now answers 429, which HAProxy relays as 503 without a repetition. `disable-l7-retry` would also have stopped the repetition of copies that are refused at once. On real processes 3,364 of 3,364 requests get the 503.
