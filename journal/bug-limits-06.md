# limits-06: a very slow follower makes the healthy nodes fill their disks with log

- Class: HANG
- State: fixed
- Found by: an independent test of limits
- Test: `TestSlowFollowerDoesNotFillTheOtherLogs` (test/simulation)
- Cost: on a disk whose log exceeds its free space, a follower that falls behind needs a snapshot. Uploads can wait a few seconds for the segments that a slow copy has kept

With one node running 1% of the time, 1,240 of 6,013 uploads got 507 beside 17 MiB of live data.

**Cause.** Every replica kept all entries that a streaming follower lacked, whatever their bytes. An open export keeps every segment too.

**Fix.** Once a log exceeds its free space, a follower whose lag has grown counts as absent, for which 8 checkpoints are kept. While uploads are throttled, an export ends after 500 ms without a request.

In one run afterwards, no upload got 507, and 31 of 6,018 got `SlowDown`.

**What failed.** [Backpressure](space-admission.md) alone turned the 507 into `SlowDown` for 1,528 of 6,014 uploads. Bounding only the shards was not enough either: the few entries that the follower lacked of the control group kept the same segments.

**Independent test.** In one run of the original case on a saturated machine, no upload got 507, but 616 of 6,015 got `SlowDown`.
