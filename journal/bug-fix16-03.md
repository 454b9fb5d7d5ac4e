# fix16-03: a node with a full data disk does not stop on SIGTERM

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for record-14-stop
- Test: `TestShutdownEndsWhenCloseBlocks` (cmd/epochstore)
- Cost: such a stop takes a minute and ends with status 1. A working disk that needs longer to close the node has the same result

Another program filled the data disk of a node, and a setting changed. After SIGTERM the node logged "node shutting down" and was still running 45 to 60 s later, in 4 of 4 runs.

The flush of the index retries until there is space, and closing the node waits for it. Only the requests and the handoff of leaderships had timeouts.
Before [record-14-stop](bug-record-14-stop.md), the fatal error of the configuration's write had ended the process.

The process now exits with an error a minute after its last request has finished, and at most 925 s after the signal, below the systemd units' 930 s.
The timeout does not depend on what blocks. The next start recovers as after a crash.
In one run of that test's script, the node exited with 1 after 61.6 s, started again once there was space, and all 64 objects were intact.
