# lifecycle-04: the access log omits and overstates requests

- Class: PROMISE
- State: fixed
- Found by: an independent test of lifecycle rules and uploads
- Test: `TestAccessLogHasEveryRequestWithTheBytesSent` (test/simulation)
- Cost: a download's line is written at its end, so a crash loses those of downloads in progress

Requests that failed in the HTTP parser were in neither the log nor the metrics, because `handleParseError` recorded nothing. A canceled download counted its whole `Content-Length`, and a refused HEAD the body that is never sent.

Both paths now end in `recordResponse`, and a streamed body reports the bytes that it wrote when it is closed.

Its case passes on real processes.
