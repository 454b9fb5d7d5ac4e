# ops-05: no drain report shows an epoch that the winning control group never knew

- Class: WRONG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestDrainReportShowsAnEpochThatTheWinningGroupNeverKnew` (test/simulation)
- Cost: none

Eight uploads of epoch 1002 were superseded and retained, but every listed epoch had an empty report, and `drain-report 1002` said that the epoch was never activated.

One record stands for all the epochs of a cluster that a forced failover skips, but the shards count by the exact number, and the command accepted only numbers with a record.

The command now accepts every skipped number, with the state of the record that stands for it. The report and the list of that record name the skipped epochs for which the shards have counts.
