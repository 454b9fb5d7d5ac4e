# core-01: a node applies an abandoned write in the next epoch

- Class: LOSS
- State: open
- Found by: an independent test of the core
- Test: none yet
- Cost: none
- Known issue: A write that a node holds during a switchover is applied even if its client has timed out, and can replace or delete a later upload.

`AcquireWrite` waits through the switchover whether or not the client is connected. A held DELETE removed 28 and 42 of 60 later uploads. The wait must end with the connection.
