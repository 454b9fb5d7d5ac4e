# admin4-01: after an election in its source, a rebuild retired the last copy of an unreadable pack

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestRestoreRefusesAnUnreadablePackDuringAnElectionInItsSource` (test/simulation)
- Cost: `rebuild` and `shard restore` wait for a new leader's first scan of its packs; `--write-off` before that scan applies to its shard

The standby was stopped on intact disks, and `status` reported an unreadable pack in the primary. The shard's leader was restarted while `rebuild` polled the primary. The command needed no `--write-off`, and retired the standby's nodes.

A new leader reported zero unreadable packs until its first scan, and the check accepted the first clean sample.

A shard's report now says whether its packs have been scanned, and an unscanned source counts as incomplete. A node of 1.1.0 does not say so, and still counts as scanned.
