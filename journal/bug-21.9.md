# 21.9: `compact` cuts short steady downloads of replaced objects

- Class: PROMISE
- State: open
- Found by: an independent test of storage and recovery
- Test: `TestCompactSparesSteadyDownloadOfReplacedObject` (internal/tools/simulation)
- Cost: none
- Known issue: If an object is deleted or overwritten during a slow download and `compact` runs, the download can end early with an error.

On real processes, downloads of deleted or overwritten objects of 16 MiB at 15 to 250 kB/s ended after 10 MiB. The received bytes were correct, and downloads of unchanged objects completed.

`compact` frees the replaced chunks without waiting for such a download. No fix was attempted, for lack of time.
