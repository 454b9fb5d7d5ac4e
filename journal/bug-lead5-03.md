# lead5-03: the control leader reports lost entries after a graceful restart

- Class: PROMISE
- State: open
- Found by: an independent check of the clients' record
- Test: `TestLateProbeStartsNoElection` (internal/multiraft)
- Cost: none
- Known issue: After a control voter restarts across a slow link, the control leader can log "a follower lost acknowledged entries" and hold one needless election. Nothing is lost, and no request failed in the runs that showed it.

Two runs on 2 x 20 nodes each logged that warning once for the control group, and it was first recorded as a suspected loss.
A later independent test reproduced it on 2 x 3 real processes: in 8 of 8 restarts with a link delay of 300 ms, and in none of 24 with a short delay or without the witness.
No acknowledged write was missing, and each log at the start equalled the log at the stop.

**Cause.** The control lane between the clusters has two paths. A replica's first probe waits in the direct link while that is dialed, and its later probes and acknowledgements overtake it through the witness's relay.
The leader then compares the old probe with a newer acknowledgement. Its reaction is safe: it starts a new term and forgets the follower's acknowledgements.

**Why it is open.** Ignoring the later probes of one start is unsafe: a replica probes again when an acknowledgement from before its start reaches the leader late, and relies on this very check.
A fix needs a sequence number in each probe, which changes the protocol, and was not attempted.
