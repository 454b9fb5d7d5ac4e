# limits-02: idle connections use up a node's descriptors

- Class: CRASH
- State: open
- Found by: an independent test
- Test: `TestIdleConnectionsLeaveDescriptorsForStorage` (internal/s3)
- Cost: none
- Known issue: A node accepts 8,192 S3 connections whatever its limit on open files, and exits if it then cannot create a log segment. Set `LimitNOFILE=1048576`, as the generated systemd unit does, or its equivalent.

Under `RLIMIT_NOFILE=4096`, 4,200 idle connections to each node of the primary made every node exit within 3 s with `too many open files`. No acknowledged write was lost. The test covers only the exhaustion of the descriptors.

**Cause.** The limit on connections is the constant `maxConnectionCount`. The log treats `EMFILE` from the creation of a segment as a failed write, and `retryfs` repeats only `ENOSPC`.

No fix was attempted.
