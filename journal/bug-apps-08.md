# apps-08: just after a reload, HAProxy delivers abandoned uploads

- Class: LOSS
- State: fixed
- Found by: an independent test of the clients
- Test: `TestAbandonedWriteIsNotDeliveredJustAfterAStart` (internal/deploy)
- Cost: an upload of over 30 kB that waits for the first health check of a new HAProxy process takes another second

The guard of [clients-02](bug-clients-02.md) was off for the first 2 s of a process, so that a reload refused no upload. If a new primary came up in that time, abandoned uploads replaced later ones on up to 30 of 40 keys.
Since [apps-01](bug-apps-01.md) the guard refuses nothing, so the exception is gone.
