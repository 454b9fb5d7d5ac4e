# failback9-05: a removal uncovers a version beneath delete markers that have not drained

- Class: PROMISE
- State: open
- Found by: an independent test, in a sampled history of the key search
- Test: `TestRemovalUncoversNoVersionBeneathAnUnshippedMarker` (test/keysearch)
- Cost: none
- Known issue: If a key has over four unshipped versions, its highest can drain before the lower delete markers and edits. If the old primary then fails again and a user removes that version, the key shows the version from before the outage until the drain resumes. The response says that an epoch is undrained.

The history has no pulls, as if the old primary were unreachable. The key then shows what it showed before the drain began. It also occurs at 50b69ea9.

**Cause.** A [unit](../docs/replication.md#object-versions) of a key with over four unshipped versions ends at its highest one. [failback9-02](bug-failback9-02.md) covers the keys with fewer.
