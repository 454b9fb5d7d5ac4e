# clients-06: a long copy fails for default clients, and is applied once for each retry

- Class: PROMISE
- State: fixed
- Found by: an independent test of clients
- Test: `TestLongCopyOutlastsTheReadTimeoutOfItsClient`, `TestAbandonedCopyIsNotCommitted` (internal/s3), `TestEndpointForwardsInterimResponsesOfACopy` (internal/tools/devcluster)
- Cost: a copy spends 25 ms of every 5 s probing its connection, and responses to pipelined requests are flushed one by one

A copy sent nothing until it had committed. After 60 s the AWS CLI gave up and retried, and each abandoned attempt still committed: one command failed and left three versions.

The node now sends `100 Continue` every 50 s, and drops a copy whose client has disconnected. Clients that limit the wait for the final headers still fail: see [clients-06-header-timeout](bug-clients-06-header-timeout.md).

Its case passes on real processes.
