# failback9-05: a removal uncovers a version beneath delete markers that have not drained

- Class: PROMISE
- State: open
- Found by: an independent test, in a sampled history of the key search
- Test: `TestRemovalUncoversNoVersionBeneathAnUnshippedMarker` (test/keysearch)
- Cost: none
- Known issue: If a key has over four unshipped versions, its highest can drain before the lower delete markers and edits. If the old primary then fails again and a user removes that version, the key shows a lower one that those had deleted or changed, with its earlier ACL, until the drain resumes. The response says that an epoch is undrained.

The history has no pulls, as if the old primary were unreachable. The uncovered version is from before the outage, or is itself an unshipped upload that has drained. In the test it is public. It also occurs at 50b69ea9.

**Cause.** A [unit](../docs/replication.md#object-versions) of a key with over four unshipped versions ends at its highest one. [failback9-02](bug-failback9-02.md) covers the keys with fewer.

**It is lag, and no wrong answer.** [P2](../docs/guarantees.md) holds: after the drain both clusters have the single store's versions. P4 lets an unshipped change take effect when it arrives, and the markers have not.
No change that a read has shown is undone, except by the user's own removal. The key has the state that it would have if only its lower version had shipped before the failover, and the user had removed a version that had not arrived.
With the old primary reachable, the removal pulls the markers first (`TestReplay`).

**Why it is open.** A unit cannot carry every lower change of a key with any number of versions, and a removal can uncover content beneath an upload that lacks its body in the same way.
Only a refusal of removals until the key is settled would close both, and a [strict bucket](../docs/outage-rules.md#strict-buckets) refuses the read instead.
