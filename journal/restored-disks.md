# Telling a restored disk from a power loss

## Problem

A backup has the bytes that the disk had at some time, so a node could not tell it from a power loss at that time. Every rule that lets a deployment return one node short therefore trusted backups:
[admin5-01-unseen](bug-admin5-01-unseen.md), [fencing-11-unrecorded](bug-fencing-11-unrecorded.md), [fencing-12-return](bug-fencing-12-return.md), [fix6-02-old-file](bug-fix6-02-old-file.md).

## The impossibility proof, and its gap

Take one execution in which the disks are copied at T and the nodes run on, and one in which they lose power at T. Start the same nodes at the same later time, while all others stay unreachable.
If they read the same bits, they act alike, and in the second execution they must serve. That holds for a block snapshot of a stopped or crashed node. The wall clock does not help, since an outage can have any length.

It assumes that the *contents* are all that a node can read. A copy of files changes their inode numbers and birth times. The proof also ends when newer state becomes reachable, so it does not rule out a later report.

## Options

| Option | Result |
|---|---|
| A boot counter that other nodes record | A backup from the same boot has the current counter, and in these bugs the recorders are rolled back or unreachable too |
| A token with its own inode number and birth time | Chosen. It is replaced at each start and every 10 s, because a restore in place keeps both values |
| The change time instead of the birth time | `chown` and `chmod` change it, so it would report disks that were not restored |
| A marker file for "restored" | It would stay until the last replica is verified. A flag in each replica's state record ends per group, and older releases ignore it |

Without birth times, a copy that gets the original's inode number passes. So does a restore in place of a backup from the last 10 s, and a backup from a release without the token.

## The epochs of a restored cluster

The plan was to distrust a restored cluster only if no unrestored node has its watermarks. fix6-02-old-file is a counterexample: the replaced witness is unrestored, and its watermarks are as old as the backup.
No node can tell whether watermarks that crossed a forced failover or a recovery are the last ones. So they verify no restored quorum at all, while the skipped epochs are undrained.

Such a shard is stale, like one that its watermarks expose. That needs no new command or control state: the original disks can still return and drain, or `shard restore --write-off` ships what the copy has and ends the epoch as `abandoned`.
The cost is that command for a cluster whose current files were moved to other disks after a forced failover. The rule first spared a cluster after an ordinary failover, whose watermarks were taken for current. [They are not](bug-operator11-01.md), so it now holds at every start.

The first version looked for the skipped epoch's record. Every simulation passed, but on real processes a restored standby drained after `control recover`: nodes get their watermarks while the new epoch is pending, before that record exists.

The rule omits the forced cluster itself. Stale shards there could only be restored from the cluster that was lost, so it is promoted as it is, and its earlier epoch can end as `drained`.

## Reporting a snapshot later

The control state lists the last 32 terms that created a revision. [Start terms](start-terms.md) differ between histories, so a node finds the divergence in the first newer Configuration that it gets.

| Option | Result |
|---|---|
| A command that records each new term | It raises the revision at every election, so the group would pass an absent node's revision sooner. The term is recorded with the next change instead |
| Stop the group, as for a higher revision | It may have served for weeks, and `control recover` would choose its copy anyway |
| The node refuses the group's state | Every node that is no voter could stop at once |
| The node keeps its copy aside, and follows | Chosen. It must fetch the whole catalog, since an incremental transfer would mix the two |

A node adopts only a higher revision. So the renewal carries the term, and a leader that sees its own revision with another term raises it by one.
