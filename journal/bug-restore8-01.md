# restore8-01: a shard restore after a failover leaves held copies in an unreadable pack

- Class: PROMISE
- State: fixed
- Found by: `TestSeededShardRestore`, seed 53 with schedule 1, at 0392100
- Test: `TestRestoreAfterFailoverReleasesOnlyHeldCopiesWithoutBodies` (test/simulation)

The primary restarted from old disks, failed over automatically, and was restored. One pack then stayed unreadable, and the log repeated
"packed bodies are unreadable, and the other cluster has no copy". Its only live body belonged to a held copy, which would have kept it until the end of the retention.
No object was lost: a client had replaced that content before the failover. The test fails at e69082c2 too, which predates the packed route.

**Cause.** The failover opened a hold period, in which a merge keeps the content that it removes. The seed's content was outdated and its pack was gone.
The peer had replaced that content before the hold period, so it had no copy. The restore relies on the peer's later writes to remove such a body, but they moved it into a held copy.

**Fix.** After those writes have arrived, a last stage of the restore finds the held copies with an unreadable inline body or chunk, asks the peer for it, and releases the copy if the peer has none.
They do not count as evicted, like the other held copies that a restore loses. A forced failover skips the stage, because its disks may return.

**Rejected.** Holding nothing during a restore would also drop readable copies of content that the peer's unshipped deletes remove, and the peer has none of those.
Releasing them in the periodic healing would lose copies during any outage of several disks.
