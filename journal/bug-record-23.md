# record-23: Overload gives timeouts and 500s instead of an early `SlowDown`

- Class: HANG
- State: fixed
- Found by: a benchmark on separate machines
- Test: `TestUploadsBeyondTheRateOfTheDisksGetSlowDown` (test/simulation), `TestElectionSucceedsWhileSyncsOutlastItsTimeout` (internal/multiraft)
- Cost: after an idle half second, a shard starts with 512 KiB in flight and doubles that with each round trip. The effect on peak throughput was not measured

It was reproduced on one machine with 2 x 3 nodes, `set-disk-rate 4MB`, `pack_age_seconds = 10` and 3,000 clients that upload 32 KiB and pause for 1 to 3 s after a refusal.
The original runs on separate machines were not repeated, so they may have had further causes.

A shard put up to 48 MiB of small uploads in its log, whatever the rate of its disks. They could no longer be refused, and committed long after their callers had timed out.
Replication's own commands waited behind them. Once that was bounded, a second cause showed: a leader with a slow sync handed over to an equally slow follower, and
each election expired before its votes were synced.

A leader now keeps in its log what it commits in half a second, and refuses the rest from its queue. A stalled sync causes no handover while the quorum is slow, and the election timeout pauses during the sync of a vote.

| One run each | Duration | 200 | 500 | `SlowDown` | Replication | Peak memory of a node |
|---|---|---|---|---|---|---|
| Before | 60 s | 321, all in the first 10 s | 6,203 | 64,707 | Stalled, 3,321 objects behind | 592 MiB |
| After | 90 s | 8,482 | 0 | 80,894 | 441 objects behind | 430 MiB |

In the second run the control group's leader was briefly lost, and requests then waited up to 9.9 s. The log kept growing: see [overload-log](bug-overload-log.md).
