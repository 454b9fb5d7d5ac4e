# sdk-01: HAProxy refused requests when a failover found the old primary running

- Class: PROMISE
- State: fixed
- Found by: an independent test of the SDKs
- Test: `TestRefusalWithoutALeaseOutlastsTwoHealthChecks` (test/simulation), `TestRefusedWriteIsRepeatedIfItsBodyArrivedLate` (internal/deploy)
- Cost: a node without a lease takes 0.5 s to refuse a request from HAProxy

The old primary's nodes counted as up until two health checks had failed. They answered 503 at once, so a request used all its retries on them.

Such a node now delays its 503 by the time of two checks, so the retry is held or reaches the new primary. HAProxy also waits for a body that fits its buffer, because it repeats only a request that was complete at the first attempt.
In 4 failovers on real processes, 0 of 329 presigned reads failed, against 28 of 363. No upload of up to 20 kB failed; [larger ones](bug-sdk-01-large-upload.md) still can.
