# When a disk is evacuated, and a pack at full strength

A test of 1.1.0 found two claims that rested on a table or a timeout. `node remove` retired nodes whose mounts were 5 s late, and half of the unshipped objects
became unreadable. After a shard restore, `status` reported full strength for packs that lacked two fragments. The simulation reproduced both
(`pack_evidence_test.go`). Only the chosen designs were built, so the alternatives were rejected by argument.

## Evacuation

"Out of service" decided both when to rebuild a fragment and when to give it up. The first is cheap to get wrong, and the second is not.

| Option | Verdict |
|---|---|
| Give up after the repair delay | A longer timeout is still no evidence |
| A write-off stored in the control group | It would also cover a disk that goes missing hours later |
| The waiting command writes off, after 30 s without progress | Chosen. The permission ends with the command, and needs no new stored format |

A node formats its default pack directory if that is empty, and the new disk displaces the old one from the control group's list. So a late mount there let the node
leave once the new, empty disk was evacuated. The check now asks the pack tables for all disks of the node.

Waiting exposed another fault: a disk that was mounted after the removal had begun never learned that it was retiring, so its node never left.

## Full strength

An inventory held until its disk left service, so disks on nodes that ran through a restore vouched for a table that they had never seen. An inventory now names the
generation of the tables, which every restore changes.

A listing is not enough. Replaced files stay while a replica lags, so the restored table can place a file that exists and is corrupt. A scrub after each restore would take days.
The disk instead keeps a marker file for each fragment in which it has found damage.

The files of a forgotten repair may be the only good ones. They stay until every disk of the pack has confirmed its fragment. An unreadable pack adopts them, marked as damaged, so that an
ordinary repair verifies them and restores the limits of the placement. Files of a forgotten re-encoding are kept but cannot be adopted, because a file does not name its code.

Files deleted by hand waited for an inventory every six hours. Reads, `disk scrub` and `verify --bodies` now report them, and the pause between inventories follows their duration.
