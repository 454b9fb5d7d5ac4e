# hist-04: a self-copy in transit rewrites the headers of another version

- Class: WRONG
- State: fixed
- Found by: an independent test of the core
- Test: `TestSelfCopyInTransitLabelsNoOtherVersion` (test/simulation)
- Cost: none

The key edit of a private self-copy counts as a revocation, so it merged whole before the copy's body arrived. Its headers reached the previous version, and reverted later.
Such an edit now waits for every earlier change, and only its ACL applies at once. On real processes none of 5 keys regressed, where all had.
