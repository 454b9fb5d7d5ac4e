# review-3: an unresponsive NATS server makes a graceful shutdown fail

- Class: HANG
- State: fixed
- Found by: an independent review of 5a4f9e05
- Test: `TestSendersShareOneAttemptToReachASilentNATSServer` (internal/feed/notify)
- Cost: none

With rules on 30 buckets and a NATS address that never answered, a node exited with status 1, 61 s after SIGTERM.

**Cause.** Each subscription made its own connection attempt of 2 s under one mutex.

**Fix.** Those that waited for a failed attempt share its error. The original case was not repeated on real processes.

**Independent test.** With 30 buckets and a silent NATS address, a real node stopped 2.8 s after SIGTERM.
