# earlier-02: a refused merge stalls a shard's replication for two minutes

- Class: HANG
- State: fixed
- Found by: a review of the unreleased work that followed 0cf10cc
- Test: `TestRefusalEndsReplicationCallOfUnknownOutcome` (internal/shard/shardrpc)
- Cost: none

After an attempt of unknown outcome, the router repeated a request through every refusal until its timeout, in order to learn the outcome. The test counted 722 requests.
Replication needs no outcome, and a merge that names a lost disk never succeeds.

A call on the replication lane now ends at the first refusal, and the sender builds a new request.
