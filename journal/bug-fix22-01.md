# fix22-01: A node that is still marked slow prevents a return one node short after it has recovered

- Class: HANG
- State: fixed
- Found by: an independent test of the unreleased fixes
- Test: `TestVoterThatIsMarkedSlowIsExcludedOnlyWhileItLags` (internal/multiraft)
- Cost: a write waits up to 10 ms for a node that is marked slow, or 20 ms behind another write, unless that node has just missed the limit twice

This was a regression of the fix for [fencing-11-window](bug-fencing-11-window.md), and was never released. A node's disk had been normal for 6 s when its cluster lost power.
It and one other node started, and 27 of 36 reads got 503 until the third did, in 3 of 3 runs.

The slow mark outlasts its cause by 15 s to 16 minutes. A leader excluded a marked node whenever its acknowledgement was the last of three, and kept the exclusion for 1 s.

A marked node now has 10 ms after the other two. The immediate exclusion and its minimum of 1 s apply only while it has missed two of the last eight such periods, one of them in the last second.
On real processes, all 36 reads then succeeded in 6 of 6 runs, three of them with the load running. With a slow network, processor and disk, the p99 of writes was 11, 23 and 26 ms, against 12, 24 and 26 ms before.

A node that does lag is still excluded, and its shards then wait for the third replica. That is the stated cost of fencing-11-window. `status` offered only general advice and a restore, and now names the node to start.
