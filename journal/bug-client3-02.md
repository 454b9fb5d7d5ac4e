# client3-02: slow downloads through HAProxy are cut short

- Class: PROMISE
- State: fixed
- Found by: an independent test of clients and connectors
- Test: `TestSlowDownloadThroughAProxyContinues` (internal/s3), `TestStalledCopyFreesItsReadAheadAndResumes` (internal/gateway)
- Cost: a download of an object of over 1 MiB through HAProxy is copied once more on the node. A stalled one keeps its connection, and one of the node's 2,048 stream buffers, for 12 minutes instead of 30 s

On loopback, 11 of 12 downloads at 8 to 32 KiB/s were cut over HTTPS, none of 12 at 64 and 128 KiB/s, and none of 30 from a node. The received bytes were correct.

The kernel wakes HAProxy only once a third of its send buffer of up to 4 MiB is free. Until then the node saw no progress, and closed the connection after 30 s.
Small socket buffers in HAProxy also avoid that, but limit every download to about one buffer per round trip.

HAProxy now sends `X-Epochstore-Times-Out-Clients`, and the node then leaves the timeout to HAProxy, whose own is 12 minutes instead of 5. The node writes such a download through a buffer of 64 KiB.
When a write has blocked for 30 s, it frees the chunks that it has read ahead and later fetches them again, so paused downloads slow no others. During a shutdown the timeout is still 30 s.
In the same run, none of 6 downloads at 8 to 32 KiB/s was cut. Nor was any of 10 that read at 2.25 to 32 KiB/s for 800 s.
