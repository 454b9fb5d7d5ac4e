# fix7-02: `verify --bodies` fails while a node runs that is not a member

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix for fix6-02
- Test: `TestVerifyIgnoresTheDisksOfARunningSpare` (test/simulation)
- Cost: none

The command's first round of reports covers every node of the file. It then asked each of those for absent fragments, although it kept only the members' addresses, and exited with 1.

It now asks the members. On real processes it exits with 0.
