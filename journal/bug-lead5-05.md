# lead5-05: an upgraded node refused pack disks that it had not listed yet

- Class: WRONG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestUnlistedDiskIsAcceptedOnlyFromThePreviousRelease` (internal/node)
- Cost: below cluster version 3, a formed deployment attaches an unlisted disk with its `deployment_id` in an unlisted directory, as 0cf10cc does

A node of 0cf10cc was killed about a second after it had joined, and restarted on the new release. Its disks stayed out of service until `disk add`.

The guard of [operator-02](bug-operator-02.md) assumed that the control group lists every disk of an earlier release. But a node takes fragments before it has listed its disks, and 0cf10cc writes no marker.

Below cluster version 3, such a disk is now attached unless another disk is listed in its directory. Empty data directories start at version 3, so the guard still stops them.

On real processes, 4 of 4 nodes that were killed at their first fragment logged the refusal before the fix, and none of 4 after it. The fuzz seed that found it now ends healthy.
