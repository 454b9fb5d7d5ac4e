# drain-07: an aborted upload is open again

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestAbortedUploadStaysEnded` (internal/shard)
- Cost: applies from cluster version 3

The merge replaced an abort by the peer's later completion, which `isListed` treats as open until the object arrives. A completion now merges as a plain
tombstone unless the upload is open on the receiver. That also covers a purge, an earlier completion and a tombstone that has been collected.
