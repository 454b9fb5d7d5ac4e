# admin5-01-unseen: Control voters on backups serve the old catalog while no node with a newer one reaches them

- Class: LOSS
- State: open
- Found by: a review of the fix for admin5-01
- Test: `TestControlVotersOnBackupsWaitForStoppedNodes` (internal/tools/simulation)
- Cost: none
- Known issue: If most control voters start on backups while every node with a newer control state is stopped or cut off, or below cluster version 3, changes to buckets, policies and keys since the backups are lost, and a new bucket can hold the objects of a lost one. Start voters on empty disks, never on backups, and run `control recover`.

The fix for [admin5-01](bug-admin5-01.md) needs a renewal with a higher revision. Without one, the voters see what they would see after a power loss. Waiting for every member
would keep a deployment from starting with one node down, so that was not attempted.

The rest follows from the code, and was not run:

- A node that returns while its revision is still the higher one stops the group. `control recover` then takes that node's copy, and the changes since the rollback can be lost.
- Once the group has passed that revision, nothing reports the rollback.
- A backup from before a forced failover or a recovery belongs to the replaced group, whose revisions are not compared with those of the later one.
- Nodes that were added after the backups are unknown to the voters, so their renewals may not arrive.
