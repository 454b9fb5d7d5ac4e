# clients-06-header-timeout: a long copy fails for a client with a timeout for response headers

- Class: PROMISE
- State: open
- Found by: a review of the fix for clients-06
- Test: `TestLongCopyOutlastsTheHeaderTimeoutOfItsClient` (internal/s3)
- Cost: none
- Known issue: A single copy that lasts over a minute fails, without effect, for minio-go with default settings. Raise the client's timeout for response headers, or copy in parts.

The interim responses of [clients-06](bug-clients-06.md) do not restart the `ResponseHeaderTimeout` of Go's HTTP client.

Only an early 200 would, as in Amazon S3. That was not attempted, because the status, the version ID, `x-epochstore-version` and `x-epochstore-undrained` are known only at the commit, and a 200 must never hold an error.
