# ops-07-all-empty: if every initial node starts on empty disks, they serve an empty store although added nodes have data

- Class: WRONG
- State: open
- Found by: a review of the fix for ops-07-empty-start
- Test: `TestEmptyInitialNodesServeNoEmptyStoreWhileAddedNodesAreDown` (internal/tools/simulation)
- Cost: none
- Known issue: If every node of the first start, the witness included, runs on empty disks, they can serve an empty store as a new deployment although nodes that were added later have data. Once one of those runs, `status` reports `HistoriesDiffer`; recovering the original data gives up what was written meanwhile.

This is the remainder of [ops-07-empty-start](bug-ops-07-empty-start.md). It needs every node that `init` created to run on empty data and pack disks, including the witness and any retired ones.

Adding a node changes no file on the other hosts. The initial nodes can therefore have the same files, disks and messages as at the first start, at which they must serve.
No fix exists as long as a deployment starts without a command. An `added` entry in their file would not prove an earlier start either, since `node create` can precede it.
