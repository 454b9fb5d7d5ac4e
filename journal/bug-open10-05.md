# open10-05: control voters that restart together can depose the running leader

- Class: PROMISE
- State: open
- Found by: a failback on 2 x 40 machines, and reproduced in virtual time
- Test: `TestControlVotersThatRestartTogetherKeepTheRunningLeader` (internal/multiraft)
- Cost: none
- Known issue: If the old primary restarts and its control voters reach only one other voter for 0.5 s, the control group can hold one needless election. The earlier leader led again after 1.4 s in the run that showed it. Nothing is lost.

The control leader lost its term 1.5 s after the old primary's restart ([that run](first-seconds.md#a-returning-voter-can-depose-the-control-leader)). [lead5-03](bug-lead5-03.md) is another needless election after a restart.

**Cause.** The restarted voters and one running peer are a bare quorum. If no further reply arrives within 0.5 s, they are confirmed without evidence of a leader, so they take a [start term](start-terms.md).

**Why it is open.** A start term keeps replicas on old disks from repeating the terms of a history that they lack, so omitting it weakens a rule of safety.
Waiting 3 s for more replies left a voter unconfirmed in two tests of availability.
