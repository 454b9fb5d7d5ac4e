# expect-panic: a panic before "100 Continue" ends the node

- Class: CRASH
- State: fixed
- Found by: an injected panic. No input is known to cause one
- Test: `TestPanicOfAnyCallbackFailsOnlyItsRequest` (internal/s3)

**Cause.** fasthttp recovers from no panic of a callback. The server recovered only around the operation itself. The check of `Expect: 100-continue`, which parses
and authenticates the request, ran outside that. So did the answer to invalid HTTP, and the code that completes every response.

**Fix.** All three callbacks are installed in one place, which logs a panic, answers `500 InternalError` and closes the connection.
