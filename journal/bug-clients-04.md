# clients-04: small forms get SlowDown beside large uploads

- Class: PROMISE
- State: fixed
- Found by: an independent test of clients
- Test: `TestSmallBodyOfUnknownSizeNeedsNoLargeBuffer` (internal/gateway)
- Cost: a large body of unknown size is refused after its first 64 KiB, which count as a small upload

While 130 slow uploads held a node's large buffers, forms and chunked PUTs of 1 KB got `SlowDown`. A body of unknown size reserved a large buffer before its first byte.

It now starts in a small buffer, and reserves a large one only when it exceeds 64 KiB.

Its case passes on real processes.
