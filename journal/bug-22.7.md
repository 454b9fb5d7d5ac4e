# 22.7: an incomplete pull is reported once

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestPendingRecordDecidesConditionsUntilItMerges` (internal/replication)
- Cost: cluster version 3; see [22.1](bug-22.1.md)

An incomplete pull settled its key. It now commits the record as pending. Authorization and write conditions use that record, and responses say `incomplete` until its body arrives. Its case passes on real processes.
