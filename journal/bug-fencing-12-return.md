# fencing-12-return: A cluster that returns and fails again unseen lets a rolled-back control voter drop commits

- Class: LOSS
- State: outside the fault model
- Found by: a review of the fix for fencing-12-partition
- Test: `TestControlRollbackAfterAnUnseenReturnLosesNothing`, `TestReturningControlVoterKeepsAndReportsTheWritesThatASnapshotLost` (internal/multiraft)
- Cost: a restored witness cannot complete a quorum while a cluster is down
- Known issue: If one cluster is down, the other is then cut off, the first returns and fails again, and the witness then starts on an earlier block snapshot without `--restored`, changes to buckets, policies and keys since the return can be lost. When the first cluster returns, its voters keep their data and `status` reports them.

The running voters last saw the first cluster absent, and the witness's disk has everything that they have. They hold exactly what they would hold if the witness had only been down during that cluster's outage.
No rule can refuse one start and accept the other. Refusing both would stop all writes until `failover --force` whenever a voter restarts in the first minutes of an outage, before the votes have moved.

Refusing the commits instead was built: a voter that heard only a bare quorum restricted itself to those peers until one of them knew that the others were back. It prevented the loss on real processes.
**The change was not kept,** because these sequences, none with a rollback, then stopped all writes until `failover --force`, against BR-9 and FENCE-7:

- One cluster fails, then the other, and the first returns. Writes now resume after 9 s.
- The witness fails, a cluster fails, and the witness returns. Writes now resume after 1.2 s.
- A cluster's link to the witness is cut, the other cluster fails, and the link is repaired.

These follow from the rule itself. An independent test also found that it lost the quorum if a voter was replaced during an outage, which could be fixed.
The attempt showed that the loss also occurs if a single voter returns unseen, or if the rollback comes within a second of a partition.

**Fix for restored files and `--restored`.** The voter [knows that it is a copy](restored-disks.md), and no bare quorum confirms it.

**Detection for snapshots.** The bare quorum elects its leader in a [start term](start-terms.md), so the returning voters find that it lacks their committed entries. They stop and keep their data, as in [fencing-11-unrecorded](bug-fencing-11-unrecorded.md).
