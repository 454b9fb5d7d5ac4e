# fencing-05: a restart repeats the hold-down of automatic failover

- Class: HANG
- State: fixed
- Found by: an independent test of fencing
- Test: `TestRestartDoesNotRepeatTheFailoverHoldDown` (internal/control/coordinator)
- Cost: a wall clock that runs ahead can shorten the hold-down

A failover took 62.7 s, because the minute ran from when the leader's process first saw the epoch. It now also ends a minute after the epoch's recorded activation. The case fails over in 9.6 s.
