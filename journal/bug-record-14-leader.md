# record-14-leader: a control leader with a full disk answers no command

- Class: HANG
- State: fixed
- Found by: an attempt to reproduce record-14
- Test: `TestControlCommandsSucceedWhileTheLeaderHasNoSpace` (test/simulation)
- Cost: none

With no space on the control leader's disk, every `user create` failed after 5 s with "the outcome is unknown", although the other voters had space.

The leader stores a command's result before it answers, and waited for space until it [stopped](bug-record-14-stop.md). Its log still had preallocated space, so no stalled sync made it hand over.

A node that waits for space for its configuration now hands over the control group, and does not take it back until a second after the wait. The next leader answers the pending command.
On real processes with one or all three disks of `a` full, `user create` took 1.0 to 1.5 s.
