# sdk-02: the server `hold` held an upload through a failover and then refused it

- Class: PROMISE
- State: fixed
- Found by: an independent test of the SDKs
- Test: `TestHoldServerDeliversUploadsOfAnySize` (internal/deploy)
- Cost: such an upload takes another second, as in [apps-01](bug-apps-01.md)

The backup server of [clients-07](bug-clients-07.md) answered 503 once a primary was up, and relied on a retry. HAProxy repeats no request whose body exceeds its buffer.

That server now delivers the request itself, with the frontend's guards against abandoned writes and frozen nodes. On real processes all 20 uploads succeed, after SIGKILL over HTTP and after SIGSTOP over HTTPS.
