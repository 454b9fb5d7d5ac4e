# drain-02: an upload stays open after its completion

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestCompletionReplacesThePeersCompletion` (internal/shard)
- Cost: applies from cluster version 3

The old primary's completion tombstone leaves the upload open until its version arrives, and the new primary's completion did not replace it. It now does. Its case was not rerun on real processes.
