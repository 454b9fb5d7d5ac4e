# client2-01: HAProxy did not repeat a small chunked upload that the old primary refused

- Class: PROMISE
- State: fixed
- Found by: an independent test of the SDKs
- Test: `TestRefusedChunkedWriteIsRepeatedIfItsBodyArrivedLate` (internal/deploy)
- Cost: a chunked upload without `Expect` reaches a node only when it is complete or about 30 kB have arrived

In 4 failovers with the old primary running, 32 of 860 chunked uploads of 1,000 bytes got 503.

The fix of [sdk-01](bug-sdk-01.md) waited for a body only if `Content-Length` was small, and HAProxy repeats only a request that was complete at the first attempt.

HAProxy now also waits for a chunked body, until its buffer is full. The 30 s for that refuse no upload that a node would accept, because a node requires 64 KiB in that time. On real processes 0 of 652 uploads failed. [Larger ones](bug-sdk-01-large-upload.md) still can.
