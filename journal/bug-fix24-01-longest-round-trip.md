# fix24-01-longest-round-trip: a switchover can refuse uploads at a round trip near 500 ms

- Class: PROMISE
- State: open
- Found by: a check of the fix for fix24-01
- Test: `TestSwitchoverForwardsTheLastUploadOfADistantLoadBalancer` (test/simulation)
- Cost: none
- Known issue: If HAProxy's round trip to the old primary exceeds about 450 ms, a switchover can refuse an upload of over 30 kB, or with `Expect`, with 503 and no effect. Repeat it, as the SDKs do.

At 480 ms over HTTPS, 2 of 6 switchovers refused 4 uploads in all. At 400 ms, 6 switchovers refused none.

After the fix of [fix24-01](bug-fix24-01.md), the last request arrives up to six round trips and 250 ms after the health check begins to fail. By calculation, that exceeds the 3 s of `ForwardingPeriod` from about 460 ms.
A longer period would lengthen every switchover, and nodes of different releases would disagree about it during an upgrade. That was not attempted.
