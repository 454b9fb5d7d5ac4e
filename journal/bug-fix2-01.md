# fix2-01: With one cluster down, a graceful restart of the control leader stops the other cluster

- Class: HANG
- State: fixed
- Found by: an independent test of the unreleased fixes
- Test: `TestControlVotersRestartGracefullyWhileTwoAreAbsent`, `TestControlVoterCrashesDirectlyAfterAnElectionWhileTwoAreAbsent`, `TestAbsentControlVoterReturnsAfterTwoStoppedGracefully` (internal/multiraft)
- Cost: none

This was a regression of the fix for [fencing-12-partition](bug-fencing-12-partition.md), and was never released. The control group had no leader although three of five voters ran on intact disks.

A new leader's first report named no absent voter. After a handoff the old leader exits, so its successor lost the quorum before it could correct that report. The restarted voter
then had to assume that the group had committed without its peers. A crash within half a second of any election had the same effect.

A new leader now repeats the latest report that it knows, from a leader or a probe reply, and removes a voter from it when that voter answers.
On real processes, writes resumed 0.8 s after the restart.
