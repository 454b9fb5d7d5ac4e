# overload9-01: with several users, slow disks or a stall counted as overload

- Class: PROMISE
- State: fixed
- Found by: an independent test of fair admission
- Test: `TestSlowDisksAreNoOverloadAmongSeveralUsers`, `TestElectionDoesNotDelayOtherShardsAmongSeveralUsers`, `TestStallOfAllShardsRefusesNoRequest` (internal/gateway)
- Cost: a queue of under 1 s is no longer divided among users

Three users sent 470 requests a second to one of three nodes. While each sync took 200 ms longer, the median latency was up to 2.5 s instead of 0.3 s.
While two nodes were paused for 4.5 s, 304 and 375 requests got `SlowDown`, against 23 to 37 before fair admission, and 21 and 33 after the fix.

**Cause.** With several users, a demand of 250 ms of work was overload, and large bodies counted toward it. The window then began at 4, and was capped by a rate that its own probes had lowered.
The few completions at the start of a stall also set a low limit, which stayed in force for 1.5 s.

**Fix.** Overload begins at 1 s for any number of users, and only by a limit that has just been measured. Large bodies count only once the window applies. The window starts from the measured rate, which no longer caps it.
A grant without a wait also ends a user's immediate refusals (`TestUserWaitsAgainAfterAnImmediateGrant`).

**What failed.** Keeping the 250 ms, but only while slow requests complete, fixed the election and not the slow disks: 1,241 refusals against 192.
