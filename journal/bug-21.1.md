# 21.1: Old disks escape detection after an isolated start

- Class: LOSS
- State: fixed
- Found by: an independent test of storage and recovery
- Test: `TestIsolatedStartNeitherHidesOldDisksNorRejectsTheCurrentOnes` (test/simulation)
- Cost: a replica's state record, and from cluster version 3 its probe replies, carry a baseline. A shard accepts no proposal before its watermarks arrive

A cluster was started on old disks while isolated, and then restarted with the link healed. Status was healthy, 20 of 20 acknowledged keys answered 404, and `verify` agreed.

The isolated election raised the term, so the old logs compared as later than their watermarks. Comparing the index too is not enough, because each election adds an entry.

A replica now stores the group's last entry from before such elections, its baseline, and the watermark is compared with that. Unchecked replicas publish no watermark, so the
current disks can return. Status reports `DisksOutdated`, and `verify` excuses a later version only while its issuer holds it.

The case passes on real processes: all 6 expectations hold.
