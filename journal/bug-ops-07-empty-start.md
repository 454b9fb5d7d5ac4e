# ops-07-empty-start: empty control voters that start first serve an empty store

- Class: WRONG
- State: open
- Found by: an independent test of the operator's tools
- Test: `TestEmptyVotersThatStartFirstServeNoEmptyStore` (internal/tools/simulation)
- Cost: none
- Known issue: If four or five control voters lose their disks and start while every intact node is down, they serve an empty store as a new deployment. Once an intact node runs, `status` reports `HistoriesDiffer`; recovering the original data gives up what was written meanwhile.

This is the remainder of [ops-07](bug-ops-07.md), whose fix keeps the two histories apart.

The empty voters have the same files, disks and messages as at the first start of a deployment in which two nodes are late, so they cannot tell the two apart.
Waiting for every member would cover this case, but not the loss of all disks except those of nodes added later, and a deployment could no longer start with a node down.
An explicit command to initialize a deployment would cover all cases. Both change how every deployment starts, and neither was attempted.
