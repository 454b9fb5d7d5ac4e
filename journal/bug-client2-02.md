# client2-02: the endpoint of `dev up` delivered abandoned chunked uploads in the next epoch

- Class: LOSS
- State: fixed
- Found by: an independent test of the SDKs
- Test: `TestEndpointRevealsThatAHeldStreamWasAbandoned` (internal/tools/devcluster)
- Cost: an upload that is chunked or exceeds 16 MiB takes another second if the endpoint has held or repeated it

Over HTTPS, boto3 sends chunked uploads. Those that timed out during a failover superseded 16 of 40 later acknowledged writes.

The endpoint leaves such a body unread while it waits for a primary, and net/http notices a closed connection only after the body. This is the mistake of [clients-02](bug-clients-02.md).

The endpoint now marks the request with `X-Epochstore-Held`, as HAProxy does, so the node waits for the close before it commits. On real processes all 40 acknowledged writes hold.
