# admin5-01-unseen: Control voters on backups serve the old catalog while no node with a newer one reaches them

- Class: LOSS
- State: outside the fault model
- Found by: a review of the fix for admin5-01
- Test: `TestControlVotersOnBackupsWaitForStoppedNodes`, `TestReturningNodeKeepsAndReportsTheControlStateThatSnapshotsLost` (test/simulation)
- Cost: after a restore of most voters, the first start needs every member
- Known issue: If most control voters start on block snapshots without `--restored` while every node with a newer control state is stopped or cut off, changes to buckets, policies and keys since the snapshots are lost, and a new bucket can hold the objects of a lost one. When such a node returns, it keeps its copy and `status` reports it.

The fix for [admin5-01](bug-admin5-01.md) needs a renewal with a higher revision.

**No rule for the voters can fix this for a block snapshot.** Take three nodes in each cluster, of which a2 and b2 are no voters, and compare two executions:

1. Every node loses power at time T. Later the five voters start, and a2 and b2 stay down.
2. The voters' disks are copied at T. The group commits a bucket, and every node stops. At the same later time the voters start on the copies, and a2 and b2 stay down.

In both, the voters have the same bytes on their disks, read the same clocks and hear only from each other. So they act alike. In the first, each cluster [returns one node short](../docs/replicas.md#old-and-empty-disks) with
every committed change, and must serve. A rule that waits for a2 or b2 in the second therefore breaks that promise in the first. A timeout only delays the loss, and a counter or a flag for a graceful stop is copied with the disk.
The evidence would have to come from the operator, or from storage that no backup includes.

`TestControlVotersServeAfterAPowerLossWithoutTheOtherNodes` runs the first execution, in which the voters accept a bucket and an object. 

**Fix for restored files and `--restored`.** Such voters [know that they are copies](restored-disks.md), and elect no leader until every member has answered. A leader that then lacks a member's revision serves nothing until `control recover`.

**Detection for snapshots.** A node that returns while its revision is still the higher one stops the group. Once the group has reached that revision, the terms expose the rollback, and `status` reports `ControlChangesLost`.
That needs cluster version 4, and fewer than 32 terms with changes since the node's revision.

These follow from the code, and were not run:

- A backup from before a forced failover or a recovery belongs to the replaced group, whose revisions are not compared with those of the later one.
- Nodes that were added after the backups are unknown to the voters, which do not wait for them.
