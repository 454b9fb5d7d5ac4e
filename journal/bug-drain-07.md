# drain-07: an aborted upload is open again

- Class: WRONG
- State: open
- Found by: an independent test of failovers
- Test: `TestAbortedUploadStaysEnded` (internal/shard)
- Cost: none
- Known issue: A multipart upload that was aborted on one cluster and completed on the other is open again until the completed object arrives.

The merge replaces an abort by the peer's later completion, which `isListed` treats as open until the object arrives. No fix has been tried, for lack of time.
