# earlier-03: `drain-report` and `restore` fail during an election

- Class: PROMISE
- State: fixed
- Found by: a review of the unreleased work that followed 0cf10cc
- Test: `TestDrainReportWaitsForAStalledShard`, `TestRestoreWaitsForAStalledShard` (test/simulation)
- Cost: both commands take 5 s to report shards that stay unavailable

Both commands judged by one snapshot of the nodes, so they failed whenever a shard was briefly without a leader. They now poll for as long as other commands wait for a leader.
