# K-12: a removal uncovered content that an undrained upload had replaced

- Class: PROMISE
- State: fixed
- Found by: a review of failback9-05; an independent test showed it on separate processes
- Test: `TestRemovalUncoversNoVersionBeneathAMissingUpload`, `TestRemovalProceedsUnlessItUncoversAnOutdatedVersion` (test/keysearch)
- Cost: such a removal gets 503 until the missing version has arrived

A large and then a small version were unshipped at a failover. The small one drained, and the old primary failed again. After its removal, the owner read the version from before both.

**Cause.** The bodies of noncurrent versions drain last, and the receiver kept no trace of the versions that a unit had omitted or left unmerged.

**Fix.** From cluster version 5 it [records them](known-changes.md), and refuses a removal that would uncover a version at or beneath one. With the old primary reachable, the removal pulls a body of up to 1 MiB and succeeds.

The case passes on separate processes. Its removal is now refused with `503 SlowDown`, which the tests assert.

**Independent test.** On separate processes, no removal uncovered an outdated version of 300 keys with random unshipped histories, where 5a4f9e05 did so 118 times for 150 keys; it found [access11-01](bug-access11-01.md).

**The history checker.** It counted every refusal of an unsettled key as a blocked user, so 3 of 200 simulated seeds failed on this one. It now accepts it only for a DELETE with a version ID, with this
message, while an epoch is undrained, and requires that it has no effect. Whether the refusal was necessary is judged by the key search alone.
An independent review found that it accepts no other request, message or effect, but also a needless refusal of any version during a drain.
