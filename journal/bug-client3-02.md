# client3-02: slow downloads through HAProxy are cut short

- Class: PROMISE
- State: open
- Found by: an independent test of clients and connectors
- Test: `TestSlowDownloadThroughAProxyContinues` (internal/s3)
- Cost: none
- Known issue: Through HAProxy, a large download that its client reads steadily at 32 KiB/s or less, over a faster link, can end early with a broken connection. Resume it with `Range`.

On loopback, 11 of 12 downloads at 8 to 32 KiB/s were cut over HTTPS, none of 12 at 64 and 128 KiB/s, and none of 30 from a node. The received bytes were correct.

The kernel wakes HAProxy only once a third of its send buffer of up to 4 MiB is free. Until then the node sees no progress, and closes the connection after 30 s. The test models such a proxy.

With `tune.sndbuf.client` and `tune.rcvbuf.server` at 64 KiB, none of 10 downloads was cut. That was not adopted, because it limits every download to about one such buffer per round trip.
A longer timeout on the node would let paused downloads hold its read-ahead memory for minutes, so it needs a reader that gives that memory back. That was not built.
