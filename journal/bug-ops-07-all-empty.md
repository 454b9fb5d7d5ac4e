# ops-07-all-empty: if every initial node starts on empty disks, they serve an empty store although added nodes have data

- Class: WRONG
- State: fixed
- Found by: a review of the fix for ops-07-empty-start
- Test: `TestEmptyInitialNodesServeNoEmptyStoreWhileAddedNodesAreDown`, `TestEmptyNodesStartADeploymentOnlyOnCommand`, `TestEveryCopyOfTheBootstrapTokenEndsWithTheFirstStart` (test/simulation)
- Cost: an installation on several hosts needs `epochstore bootstrap`

This was the remainder of [ops-07-empty-start](bug-ops-07-empty-start.md). Adding a node changes no file on the other hosts, so empty initial nodes had the same files, disks and messages as at the first start, and served.

**Fix.** A first start also needs a permission that cannot be used twice: the deletion of the token that `init` wrote, or `epochstore bootstrap`. See [operator-steps](operator-steps.md).
