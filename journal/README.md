# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code at the
time, so its names and figures may be out of date. The [manual](../README.md#documentation) describes the product as it is.

## Failover and replication

| Entry | Subject |
|---|---|
| [failback-in-other-stores](failback-in-other-stores.md) | What other stores do with an old primary's unshipped changes |
| [leases-and-failover](leases-and-failover.md) | How long a lease lasts, and when a failover starts |
| [switchover](switchover.md) | Moving the primary role without a failed request |
| [failover-limits](failover-limits.md) | Skipped epochs, and when not to fail over |
| [disaster-recovery](disaster-recovery.md) | Forced failover and rebuild |
| [shard-restore](shard-restore.md) | Restoring a shard that has lost its quorum |
| [dirty-list](dirty-list.md) | Clearing unshipped changes by cursor |
| [pull-on-demand](pull-on-demand.md) | Fetching an object ahead of the drain |
| [edits-during-an-outage](edits-during-an-outage.md) | Edits that rest on stale reads |
| [dates](dates.md) | Why a date of other bytes never gives 304 or 206 |
| [retention](retention.md) | Keeping superseded changes, and listing a drain |
| [prefix-deletes](prefix-deletes.md) | Deleting keys that have not drained |
| [replicated-uploads](replicated-uploads.md) | Multipart uploads that survive a failover |
| [verify](verify.md) | Comparing the clusters while they change |

## Latency and scheduling

| Entry | Subject |
|---|---|
| [scheduler](scheduler.md) | One scheduler for all background work |
| [untuned-loads](untuned-loads.md) | Credits that cover a disk's writeback, and pieces on the link |
| [drain-rate](drain-rate.md) | What limited the drain, found by switching settings during a run |
| [slow-nodes](slow-nodes.md) | Detecting a slow node, and moving its work |
| [request-routing](request-routing.md) | Leaving a silent leader without a retry storm |
| [transport](transport.md) | The cost of a message between nodes |
| [buffer-reuse](buffer-reuse.md) | Bounding the memory of large buffers |
| [upload-admission](upload-admission.md) | Admitting a few uploads on slow disks |
| [sharing-one-machine](sharing-one-machine.md) | Forty nodes on 32 cores |
| [processor-contention](processor-contention.md) | The run-queue meter, which entry pacing and charged commands replaced |
| [peers](peers.md) | Closing the gap to MinIO and SeaweedFS |
| [separate-machines](separate-machines.md) | Drains on separate machines, and the runs that failed |
| [pacing](pacing.md) | The pacer, which the scheduler replaced |
| [background-bursts](background-bursts.md) | Bursts of background work under the pacer |
| [bulk-windows](bulk-windows.md) | The first windows for large bodies |

## Raft

| Entry | Subject |
|---|---|
| [raft-host](raft-host.md) | What a write and a read cost |
| [replica-confirmation](replica-confirmation.md) | Keeping an old or empty disk from voting |
| [election-ties](election-ties.md) | Concurrent elections |
| [joint-consensus](joint-consensus.md) | Moving a control vote |
| [shards-and-peers](shards-and-peers.md) | How many shards and peers a node has, and how a cluster grows |

## Storage

| Entry | Subject |
|---|---|
| [segment-log](segment-log.md) | How the log writes and syncs |
| [write-back](write-back.md) | A write-back cache in front of Pebble |
| [row-store](row-store.md) | The first index, which that cache replaced |
| [large-index](large-index.md) | An index of 60 million records |
| [index-lookups](index-lookups.md) | Lookups that bypass Pebble's iterators |
| [fragments](fragments.md) | Placing, repairing and collecting fragments |
| [packing-the-log](packing-the-log.md) | Finding the bodies to pack, and space under churn |
| [photos-beside-the-log](photos-beside-the-log.md) | Whether mid-sized bodies should bypass the log |
| [large-reads](large-reads.md) | CPU per byte of large reads |
| [erasure](erasure.md) | Erasing deleted objects within a deadline |
| [damage](damage.md) | Repairing only what is damaged |
| [full-disk](full-disk.md) | Staying up on a full disk |

## S3

| Entry | Subject |
|---|---|
| [s3-front-end](s3-front-end.md) | The HTTP server and its cost |
| [client-differences](client-differences.md) | Where clients and Amazon's documents differ |
| [album-listings](album-listings.md) | Listing many small prefixes |
| [listing-over-tombstones](listing-over-tombstones.md) | Listing over millions of tombstones |
| [versioning](versioning.md) | Object versions as independent records |
| [bucket-policies](bucket-policies.md) | Authorization with policies |
| [lifecycle](lifecycle.md) | Expiry across a failover |
| [bucket-usage](bucket-usage.md) | Counting each bucket's objects and bytes |

## Operation

| Entry | Subject |
|---|---|
| [catalog-rows](catalog-rows.md) | Buckets and users as rows |
| [cluster-version](cluster-version.md) | Upgrading one node at a time |
| [deployment-files](deployment-files.md) | Generating the load balancer's configuration and the units |
| [graceful-shutdown](graceful-shutdown.md) | Restarting without a failed write |
| [diagnosis](diagnosis.md) | One diagnosis for the console, `status` and the alerts |

## Testing

| Entry | Subject |
|---|---|
| [audit](audit.md) | Audits of the guarantees, and what they found |
| [history-checker](history-checker.md) | Checking a hundred million operations |
| [chaos-runs](chaos-runs.md) | Making chaos runs able to fail |
| [simulation](simulation.md) | A deployment in virtual time |
| [development-faults](development-faults.md) | Injecting faults into real processes |

## Bugs

An ID links to its entry, if it has one. Seen once and not yet reproduced: record-8, record-13, record-14, record-24, record-25 and record-26.

| ID | Class | State | Test |
|---|---|---|---|
| [core-01](bug-core-01.md) | LOSS | open | none yet |
| [core-04](bug-core-04.md) | LOSS | open | none yet |
| [fencing-11](bug-fencing-11.md) | LOSS | open | `TestRollbackWithoutWatermarkWaitsForTheAbsentReplica` (internal/multiraft) |
| [fencing-12-partition](bug-fencing-12-partition.md) | LOSS | open | `TestControlRollbackBesidePartitionedVotersLosesNothing` (internal/multiraft) |
| [operator-09](bug-operator-09.md) | LOSS | open | `TestRestoreWithoutWriteOffKeepsRetainedCopies` (internal/tools/simulation) |
| [storage-K01](bug-storage-K01.md) | LOSS | open | `TestShardWhoseLastEntryIsDamagedOnEveryCopyServesNoRead` (internal/multiraft) |
| lifecycle-03 | LOSS | open | none yet |
| [21.8](bug-21.8.md) | SECURITY | open | `TestCompactErasesPurgedKeysFromTheDrainLog` (internal/tools/simulation) |
| [core-03](bug-core-03.md) | SECURITY | open | none yet |
| [guards-09](bug-guards-09.md) | SECURITY | open | `TestCompactErasesTagsThatABoundEditReplaced` (internal/tools/simulation) |
| [operator-08](bug-operator-08.md) | SECURITY | open | `TestRestoreFromARestoredPeerRevivesNoPurgedCopy` (internal/tools/simulation) |
| [s3-01](bug-s3-01.md) | SECURITY | open | none yet |
| [s3-02](bug-s3-02.md) | SECURITY | open | none yet |
| [s3-03](bug-s3-03.md) | SECURITY | open | none yet |
| [s3-04](bug-s3-04.md) | SECURITY | open | none yet |
| [storage-04](bug-storage-04.md) | SECURITY | open | `TestCompactErasesNamesThatNoDrainListed` (internal/tools/simulation) |
| [22.12](bug-22.12.md) | WRONG | open | none yet |
| [drain-07](bug-drain-07.md) | WRONG | open | `TestAbortedUploadStaysEnded` (internal/shard) |
| [fencing-07](bug-fencing-07.md) | WRONG | open | none yet |
| [fencing-13](bug-fencing-13.md) | WRONG | open | `TestDeleteOnAnUnfencedOldPrimaryIsNotUndone`, `TestDeleteAfterTheSecondOfTwoForcedFailoversIsNotUndone` (internal/tools/simulation) |
| [history-02](bug-history-02.md) | WRONG | open | `TestOpenUploadKeepsItsListedPart` (internal/shard) |
| [record-19](bug-record-19.md) | WRONG | open | none yet |
| [record-20](bug-record-20.md) | WRONG | open | `TestOldDisksWithoutWatermarksServeNoRead` (internal/multiraft) |
| [record-9](bug-record-9.md) | WRONG | open | none yet |
| [recovery-01-survivor](bug-recovery-01-survivor.md) | WRONG | open | `TestClusterForcedFromABackupGetsTheShippedObjectsAgain` (internal/tools/simulation) |
| [retention-05](bug-retention-05.md) | WRONG | open | none yet |
| retention-04 | WRONG | open | none yet |
| retention-07 | WRONG | open | none yet |
| recovery-08 | WRONG | open | none yet |
| lifecycle-08 | WRONG | open | none yet |
| operator-10 | WRONG | open | none yet |
| record-28 | WRONG | open | none yet |
| operator-05 | WRONG | open | none yet |
| fencing-09 | WRONG | open | none yet |
| lifecycle-06 | WRONG | open | none yet |
| lifecycle-07 | WRONG | open | none yet |
| [core-02](bug-core-02.md) | HANG | open | none yet |
| drain-04 | HANG | open | none yet |
| batch-size | HANG | open | none yet |
| drain-K21 | HANG | open | none yet |
| storage-K15 | HANG | open | none yet |
| recovery-10 | HANG | open | none yet |
| recovery-11 | HANG | open | none yet |
| overload | HANG | open | none yet |
| record-23 | HANG | open | none yet |
| [21.9](bug-21.9.md) | PROMISE | open | `TestCompactSparesSteadyDownloadOfReplacedObject` (internal/tools/simulation) |
| [s3-05](bug-s3-05.md) | PROMISE | open | none yet |
| storage-01 | PROMISE | open | none yet |
| storage-02 | PROMISE | open | none yet |
| storage-03 | PROMISE | open | none yet |
| storage-08 | PROMISE | open | none yet |
| clients-08 | PROMISE | open | none yet |
| review-04 | PROMISE | open | none yet |
| review-05 | PROMISE | open | none yet |
| clients-04 | PROMISE | open | none yet |
| clients-05 | PROMISE | open | none yet |
| clients-06 | PROMISE | open | none yet |
| record-16 | PROMISE | open | none yet |
| lifecycle-04 | PROMISE | open | none yet |
| console | PROMISE | open | none yet |
| headers | PROMISE | open | none yet |
| C-1..C-20 | PROMISE | open | none yet |
| [21.1](bug-21.1.md) | LOSS | fixed | `TestIsolatedStartNeitherHidesOldDisksNorRejectsTheCurrentOnes` (internal/tools/simulation) |
| [21.10](bug-21.10.md) | LOSS | fixed | `TestDamageInAdjacentBlocksIsDecodedAndRepaired` (internal/storage/pack/packstore) |
| [21.12](bug-21.12.md) | LOSS | fixed | `TestDamagedManifestNeverRollsTheStoreBack` (internal/storage/writeback) |
| [21.13](bug-21.13.md) | LOSS | fixed | `TestFirstReleaseDirectoryIsConvertedOnlyOnceThatReleaseHasStopped` (internal/node) |
| [21.2](bug-21.2.md) | LOSS | fixed | `TestNodeRemovalWaitsForLateMounts` (internal/tools/simulation) |
| [21.3](bug-21.3.md) | LOSS | fixed | `TestUncommittedEntryWithoutIntactCopyIsDiscardedAfterEveryReplicaRestarts` (internal/multiraft) |
| [21.4](bug-21.4.md) | LOSS | fixed | `TestRestoredShardRegainsFullStrength` (internal/tools/simulation) |
| [21.5](bug-21.5.md) | LOSS | fixed | `TestRestoreFromLaggingSurvivorKeepsBodiesDespiteReclaiming` (internal/tools/simulation) |
| [22.8](bug-22.8.md) | LOSS | fixed | `TestReplay` (internal/tools/keysearch) |
| [clients-02](bug-clients-02.md) | LOSS | fixed | `TestAbandonedWriteIsNotDelivered` (internal/deploy) |
| [clients-03](bug-clients-03.md) | LOSS | fixed | `TestCopyReportsTheDrainStateOfItsSource` (internal/tools/simulation) |
| [drain-01](bug-drain-01.md) | LOSS | fixed | `TestFirstDeferredIsTheOldestChangeOfABatch` in `internal/replication` |
| [drain-03](bug-drain-03.md) | LOSS | fixed | `TestUploadTimeoutNeedsTheLeaseAndTheMajorityClock` (internal/maintenance) |
| [drain-08](bug-drain-08.md) | LOSS | fixed | `TestFirstDeferredIsTheOldestChangeOfABatch` in `internal/replication` |
| [drain-K10](bug-drain-K10.md) | LOSS | fixed | `TestRetentionIgnoresAMinorityOfWrongClocks` (internal/tools/simulation) |
| [fencing-01](bug-fencing-01.md) | LOSS | fixed | `TestReturningClusterKeepsItsMovedReplicas` (internal/control/coordinator) |
| [fencing-08](bug-fencing-08.md) | LOSS | fixed | `TestUnmergedBucketDoesNotCountAsDeleted` (internal/control) |
| [fencing-12](bug-fencing-12.md) | LOSS | fixed | `TestRestartedBareQuorumOfControlVotersWaitsForAnotherVoter` (internal/multiraft) |
| [lifecycle-01](bug-lifecycle-01.md) | LOSS | fixed | `TestSlowClockDoesNotAgeNewUploads` (internal/tools/simulation) |
| [lifecycle-02](bug-lifecycle-02.md) | LOSS | fixed | `TestRevivedBucketWithUploadsStaysPrivateAndIsReported` (internal/tools/simulation) |
| [operator-02](bug-operator-02.md) | LOSS | fixed | `TestEmptyDataDirectoriesDoNotAttachUsedPackDisks` (internal/tools/simulation) |
| [operator-07](bug-operator-07.md) | LOSS | fixed | `TestRetentionStartsAfterTheDrain` (internal/tools/simulation) |
| [operator-11](bug-operator-11.md) | LOSS | fixed | `TestReturningClusterKeepsItsMovedReplicas` (internal/control/coordinator) |
| [operator-12](bug-operator-12.md) | LOSS | fixed | `TestMergeKeepsTheLatestChangeOfEachRegisterInAnyOrderOfNodes` (internal/control) |
| [operator-13](bug-operator-13.md) | LOSS | fixed | `TestRestoreRefusesASourceWithoutAQuorum` (internal/tools/simulation) |
| [record-12](bug-record-12.md) | LOSS | fixed | `TestMergeKeepsTheUsersAndKeysOfBothGroups` (internal/control) |
| [record-22](bug-record-22.md) | LOSS | fixed | `TestLeaderClockDoesNotDateMarkers` (internal/maintenance) |
| [recovery-02](bug-recovery-02.md) | LOSS | fixed | `TestMergeTakesEveryMergedField` (internal/control) |
| [recovery-04](bug-recovery-04.md) | LOSS | fixed | `TestRepeatedForcedFailoversLoseNoBucketAndNoRevocation` (internal/control) |
| [recovery-05](bug-recovery-05.md) | LOSS | fixed | `TestPurgeHistoryDistinguishesCollidingPrefixes` (internal/shard) |
| [recovery-07](bug-recovery-07.md) | LOSS | fixed | `TestRebuildRefusesAPrimaryWithoutAQuorum` (test/operation) |
| [retention-01](bug-retention-01.md) | LOSS | fixed | `TestUploadAfterPurgeGetsAnEntryOfItsOwnEpoch` in `internal/shard` |
| [retention-03](bug-retention-03.md) | LOSS | fixed | `TestReplay` (internal/tools/keysearch), for the copy's position; none for the race |
| [retention-06](bug-retention-06.md) | LOSS | fixed | `TestCopyReportsTheDrainStateOfItsSource` (internal/tools/simulation) |
| [storage-07](bug-storage-07.md) | LOSS | fixed | `TestBodyOfAnEditedRowIsServedAndReusedOnlyIfItIsTheSame` (internal/storage/rowstore) |
| [storage-K05](bug-storage-K05.md) | LOSS | fixed | `TestUnreadablePageCostsOnlyItsRecords` (internal/storage/segmentlog) |
| [22.10](bug-22.10.md) | SECURITY | fixed | `TestRevivedBucketWithUploadsStaysPrivateAndIsReported` (internal/tools/simulation) |
| [23.1](bug-23.1.md) | SECURITY | fixed | `TestProtocol/HealthCheckMethods` (test/protocol) |
| [23.2](bug-23.2.md) | SECURITY | fixed | `TestProtocol/OnlyOwnerManagesPolicy` (test/protocol) |
| [23.3](bug-23.3.md) | SECURITY | fixed | `TestProtocol/UploadGrantsNothing` (test/protocol) |
| [23.4](bug-23.4.md) | SECURITY | fixed | `TestProtocol/TagConditionsIgnoreCase` (test/protocol) |
| [23.5](bug-23.5.md) | SECURITY | fixed | `TestProtocol/ConditionsNeedReadAccess` (test/protocol) |
| [23.6](bug-23.6.md) | SECURITY | fixed | `TestProtocol/OperatorPurge` (test/protocol) |
| [fencing-03](bug-fencing-03.md) | SECURITY | fixed | `TestLostDeletionsAreRecoveredInAnyOrderOfNodes` (internal/control) |
| [fencing-04](bug-fencing-04.md) | SECURITY | fixed | `TestPermissionChangeFencesNodesThatLackIt` (internal/control/coordinator) |
| [guards-01](bug-guards-01.md) | SECURITY | fixed | `TestProtocol/RevokedKeyChangesNoSetting` (test/protocol) |
| [guards-03](bug-guards-03.md) | SECURITY | fixed | `TestHeaderCannotOverridePresignedDigest` (internal/s3/auth) |
| [guards-04](bug-guards-04.md) | SECURITY | fixed | `TestFieldsOfVersion2CannotBeJoined` (internal/s3/auth) |
| [guards-06](bug-guards-06.md) | SECURITY | fixed | `TestReplay` (internal/tools/keysearch), for the added version; none for the policy |
| [guards-07](bug-guards-07.md) | SECURITY | fixed | `TestProtocol/PresignedLength` (test/protocol) |
| [guards-08](bug-guards-08.md) | SECURITY | fixed | `TestProtocol/OwnershipChangeStopsUpload` (test/protocol) |
| [guards-10](bug-guards-10.md) | SECURITY | open | none yet |
| [guards-11](bug-guards-11.md) | SECURITY | fixed | `TestProtocol/LaterUserInheritsNothing` (test/protocol) |
| [guards-12](bug-guards-12.md) | SECURITY | fixed | `TestDrainPublishesNoObjectUnderADeletedPolicy` (internal/tools/simulation) |
| [late-policy](bug-late-policy.md) | SECURITY | fixed | `TestDelayedChangeDoesNotReplaceALaterOne`, `TestDelayedChangeDoesNotCommitInALaterEpoch` (internal/control) |
| [retention-02](bug-retention-02.md) | SECURITY | fixed | no dedicated Go test |
| [storage-09](bug-storage-09.md) | SECURITY | fixed | `TestCompactLogPrunesTheBodyListOfAMissingSegment` (internal/storage/rowstore) |
| [22.1](bug-22.1.md) | WRONG | fixed | `TestPullShowsNoRemovedVersion` (internal/replication) |
| [22.11](bug-22.11.md) | WRONG | fixed | `TestUploadCreationChecksTheCurrentVersion` (internal/tools/simulation) |
| [22.2](bug-22.2.md) | WRONG | fixed | `TestReplay` (internal/tools/keysearch) |
| [22.3](bug-22.3.md) | WRONG | fixed | `TestReplay` (internal/tools/keysearch) |
| [22.4](bug-22.4.md) | WRONG | fixed | `TestReplay` (internal/tools/keysearch) |
| [22.5](bug-22.5.md) | WRONG | fixed | `TestPullIncludesKeyEdits` (internal/replication) |
| [22.6](bug-22.6.md) | WRONG | fixed | `TestUndeleteShowsNoRevokedVersion` (internal/replication) |
| [22.7](bug-22.7.md) | WRONG | fixed | `TestPendingRecordDecidesConditionsUntilItMerges` (internal/replication) |
| [22.9](bug-22.9.md) | WRONG | fixed | `TestReplay` (internal/tools/keysearch) |
| [clients-01](bug-clients-01.md) | WRONG | fixed | `TestNewProxySendsNothingToTheStandby` (internal/deploy) |
| [clients-09](bug-clients-09.md) | WRONG | fixed | `TestPartCopyRefusesTheDateOfAnUnshippedUpload` (internal/tools/simulation) |
| [drain-02](bug-drain-02.md) | WRONG | fixed | `TestCompletionReplacesThePeersCompletion` (internal/shard) |
| [drain-K18](bug-drain-K18.md) | WRONG | fixed | `TestSearch` (internal/tools/keysearch), with `-search.events 1`; no dedicated test |
| [fencing-02](bug-fencing-02.md) | WRONG | fixed | `TestReplacedGroupStaysFencedWithoutVotersInTheForcedCluster` (internal/control/coordinator) |
| [history-03](bug-history-03.md) | WRONG | fixed | `TestNullVersionStaysTheTargetWhenVersioningBegins` (internal/gateway) |
| [lifecycle-05](bug-lifecycle-05.md) | WRONG | fixed | `TestProtocol/RepeatedCompletionIsVerified` (test/protocol) |
| [recovery-01](bug-recovery-01.md) | WRONG | fixed | `TestForcedFailoverKeepsTheWatermarks` (internal/control/coordinator) |
| [tools-01](bug-tools-01.md) | WRONG | fixed | `TestRestoreFromARestoredPeerKeepsCollectedDeletes` (internal/tools/simulation), `TestRestoreFromARebuiltPeerKeepsCollectedDeletes` (test/operation) |
| [23.8](bug-23.8.md) | CRASH | fixed | `TestIncompleteRequestsAreBounded` (internal/network/transport) |
| [guards-02](bug-guards-02.md) | CRASH | fixed | `TestProtocol/FormExpansionIsBounded` (test/protocol) |
| [recovery-09](bug-recovery-09.md) | CRASH | fixed | `TestDamageIsRecordedWhenItsReaderFailsFirst` (internal/node) |
| [storage-05](bug-storage-05.md) | CRASH | fixed | `TestDamageIsRecordedWhenItsReaderFailsFirst` (internal/node) |
| [storage-06](bug-storage-06.md) | CRASH | fixed | `TestDamageIsRecordedWhenItsReaderFailsFirst` (internal/node) |
| [21.11](bug-21.11.md) | HANG | fixed | `TestBacklogShipsToAClusterWithOnePackDisk` (internal/tools/simulation) |
| [21.6](bug-21.6.md) | HANG | fixed | `TestRestoreFreesTheSpaceThatItNeeds` (internal/tools/simulation) |
| [21.7](bug-21.7.md) | HANG | fixed | `TestControlGroupRecoversFromThreeWipedVoters` (internal/tools/simulation) |
| [clients-07](bug-clients-07.md) | HANG | fixed | `TestWriteIsHeldAfterItFindsEveryNodeDead` (internal/deploy) |
| [drain-06](bug-drain-06.md) | HANG | fixed | `TestWaitingTransfersRenewTheirStagedBlobs` (internal/replication) |
| [fencing-05](bug-fencing-05.md) | HANG | fixed | `TestRestartDoesNotRepeatTheFailoverHoldDown` (internal/control/coordinator) |
| [fencing-06](bug-fencing-06.md) | HANG | fixed | `TestClusterReturnsOneNodeShortAfterAMove` (internal/control/coordinator) |
| [fencing-10](bug-fencing-10.md) | HANG | fixed | `TestEveryChangeOfABucketSettingIsWindowedAndCheckedAgainstItsOrigin` (internal/control) |
| [haproxy](bug-haproxy.md) | HANG | fixed | `TestIdleClientsDoNotBlockOthers`, `TestHostHeaderDoesNotSelectCertificateName` (internal/deploy) |
| [operator-01](bug-operator-01.md) | HANG | fixed | `TestRebuildEndsWithTheCopyToARestoredShard` (internal/control/coordinator) |
| [operator-04](bug-operator-04.md) | HANG | fixed | `TestEmptyNodeGetsTheConfigurationFromAnAddedNode` (internal/control/coordinator) |
| [record-27](bug-record-27.md) | HANG | fixed | `TestRequestToFrozenNodeEnds` (internal/deploy) |
| [recovery-03](bug-recovery-03.md) | HANG | fixed | `TestMergeFindsAFreeNameForEachBucket` (internal/control) |
| [recovery-06](bug-recovery-06.md) | HANG | fixed | `TestWitnessThatIsCutOffFromThePrimaryGivesUpTheLeadership` (internal/control/coordinator) |
| [recovery-12](bug-recovery-12.md) | HANG | fixed | `TestStoreWithoutPebbleMarkersIsDamaged` (internal/storage/writeback) |
| [tools-02](bug-tools-02.md) | HANG | fixed | `TestNodeRemovalKeepsThreeFailureDomainsWithAPackDisk` (internal/tools/simulation) |
| [ci-1](bug-ci-1.md) | PROMISE | fixed | `TestTransfersOfMixedSizesFillALinkWithAShortQueue` (internal/scheduler) |
| [ci-2](bug-ci-2.md) | PROMISE | fixed | `TestConcurrentCallersGetNoExpiredSpaceSample` (internal/storage/segmentlog) |
| [ci-3](bug-ci-3.md) | PROMISE | fixed | none; `.ci/run` prints the summary |
| [guards-05](bug-guards-05.md) | PROMISE | fixed | `TestPermissionChangeFencesNodesThatLackIt` (internal/control/coordinator) |
| [operator-03](bug-operator-03.md) | PROMISE | fixed | `TestRepeatedRebuildReportsOnlyACopyThatServes` (test/operation) |
| [operator-06](bug-operator-06.md) | PROMISE | fixed | `TestWipedNodeWaitsForItsLateMount` (internal/tools/simulation) |
| [storage-10](bug-storage-10.md) | PROMISE | fixed | `TestWipedNodeWaitsForItsLateMount` (internal/tools/simulation) |
| [tools-03](bug-tools-03.md) | PROMISE | fixed | `TestOldMountPointOfAMovedDiskIsNotFormatted` (internal/tools/simulation) |
