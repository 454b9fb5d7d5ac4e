# client2-03: a replaced HAProxy process acted on its last health checks

- Class: HANG
- State: fixed
- Found by: an independent test of the SDKs
- Test: `TestReplacedProcessFollowsThePrimary`, `TestReplacedProcessEndsRequestToFrozenNodeAndExits`, `TestReplacedProcessKeepsRequestToResumedNode` (internal/deploy)
- Cost: each replaced process sends every node four health checks a second until its last client has gone, and does not verify certificates for them

After a reload and a switchover, 12 of 12 requests on older connections got 503. Uploads to a node that froze after the reload hung for 60 s. Uploads to a node that was frozen only during the reload were cut off after it had resumed.

HAProxy ends the health checks of a stopping process, which keeps its connections and its last results.

Lua tasks now continue the checks in that process. They mark the servers up or down and feed the detection of frozen nodes ([record-27](bug-record-27.md)). Sending its requests to the new process would have fixed only the first case, and only while the list of nodes is unchanged.

On real processes the 12 requests succeed at once, the uploads to the frozen node get 502 after about 6 s, and those to the resumed node succeed. In 50 reloads under load, with one standby node frozen and one dead, no upload failed and every replaced process exited. Only HAProxy 2.6.12 was tested.
