# ops-07-empty-start: empty control voters that start first serve an empty store

- Class: WRONG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestEmptyVotersThatStartFirstServeNoEmptyStore`, `TestEmptyDataDirectoriesDoNotAttachUsedPackDisks` (test/simulation)
- Cost: a new deployment does not start while one of its initial nodes is down or has fragments on a pack disk

Four or five voters lost their disks and started while every intact node was down. They took the deployment for new, and answered 404 for acknowledged objects. [ops-07](bug-ops-07.md) only kept the two histories apart.

Such voters cannot tell their state from a first start in which some nodes are late, so both must wait. A node without a control state now creates no replica until every initial member has answered that it has none either.
A node with a damaged catalog, or with fragments that its data directory does not know, answers that it has data. That also covers a wrong `data_directory` on every node, if the packs are on other disks.

A check by the first control leader alone was tried and replaced: the empty nodes had by then formed Raft groups, which the intact replicas met when they returned.

The loss of all disks of all initial nodes is [ops-07-all-empty](bug-ops-07-all-empty.md).

On real processes, the GET has status 503 instead of 404.
