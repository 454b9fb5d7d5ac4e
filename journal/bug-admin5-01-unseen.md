# admin5-01-unseen: Control voters on backups serve the old catalog while no node with a newer one reaches them

- Class: LOSS
- State: open
- Found by: a review of the fix for admin5-01
- Test: `TestControlVotersOnBackupsWaitForStoppedNodes` (internal/tools/simulation)
- Cost: none
- Known issue: If most control voters start on backups while every node with a newer control state is stopped or cut off, or below cluster version 3, changes to buckets, policies and keys since the backups are lost, and a new bucket can hold the objects of a lost one. Start voters on empty disks, never on backups, and run `control recover`.

The fix for [admin5-01](bug-admin5-01.md) needs a renewal with a higher revision.

**No rule for the voters can fix this.** Take three nodes in each cluster, of which a2 and b2 are no voters, and compare two executions:

1. Every node loses power at time T. Later the five voters start, and a2 and b2 stay down.
2. The voters' disks are copied at T. The group commits a bucket, and every node stops. At the same later time the voters start on the copies, and a2 and b2 stay down.

In both, the voters have the same bytes on their disks, read the same clocks and hear only from each other. So they act alike. In the first, each cluster [returns one node short](../docs/replicas.md#old-and-empty-disks) with
every committed change, and must serve. A rule that waits for a2 or b2 in the second therefore breaks that promise in the first. A timeout only delays the loss, and a counter or a flag for a graceful stop is copied with the disk.
The evidence would have to come from the operator, or from storage that no backup includes.

`TestControlVotersServeAfterAPowerLossWithoutTheOtherNodes` runs the first execution, in which the voters accept a bucket and an object. The test above runs the second, in which they serve a catalog without the lost bucket. The code is unchanged.

The argument covers the time until a node with a newer copy returns. It does not rule out a better report after that, or bucket IDs that a rollback cannot repeat. Those would change every renewal or every bucket creation, and were not built.

The rest follows from the code, and was not run:

- A node that returns while its revision is still the higher one stops the group. `control recover` then takes that node's copy, and the changes since the rollback can be lost.
- Once the group has passed that revision, nothing reports the rollback.
- A backup from before a forced failover or a recovery belongs to the replaced group, whose revisions are not compared with those of the later one.
- Nodes that were added after the backups are unknown to the voters, so their renewals may not arrive.
