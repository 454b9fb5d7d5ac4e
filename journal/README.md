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
| [drain-control-loop](drain-control-loop.md) | Pacing a restart and a drain by the users' latency |
| [sender-built-packs](sender-built-packs.md) | The route of a backlog's bodies |
| [noisy-receivers](noisy-receivers.md) | Telling stolen processor time from a full link |
| [fragment-grants](fragment-grants.md) | Which nodes get a drain's fragments, and when |
| [pull-on-demand](pull-on-demand.md) | Fetching an object ahead of the drain |
| [edits-during-an-outage](edits-during-an-outage.md) | Edits that rest on stale reads |
| [dates](dates.md) | Why a date of other bytes never gives 304 or 206 |
| [retention](retention.md) | Keeping superseded changes, and listing a drain |
| [prefix-deletes](prefix-deletes.md) | Deleting keys that have not drained |
| [replicated-uploads](replicated-uploads.md) | Multipart uploads that survive a failover |
| [verify](verify.md) | Comparing the clusters while they change |
| [strict-buckets](strict-buckets.md) | Buckets that give no stale answer, and the evidence that a key is settled |
| [held-copies](held-copies.md) | Keeping what a failover's users delete, and undoing it |
| [carried-state](carried-state.md) | State that a self-copy only copies |
| [multipart-self-copies](multipart-self-copies.md) | A multipart copy of a whole key onto itself |
| [replaced-state](replaced-state.md) | Requests that restate what the drain has just replaced |
| [unsettled-limits](unsettled-limits.md) | Bounding the work and the authority on an unsettled key |
| [access-ceiling](access-ceiling.md) | Access to a key whose body is missing |
| [known-changes](known-changes.md) | What a shard stores of the changes that it could not merge |
| [key-history-bounds](key-history-bounds.md) | Bounding the work on a key with many versions, edits and removals |
| [unconfirmed-tags](unconfirmed-tags.md) | The tags of a restored object |
| [deployment-clock](deployment-clock.md) | One clock for the dates of writes and epochs |
| [operator-steps](operator-steps.md) | Asking the operator where the nodes lack evidence |
| [one-node-short](one-node-short.md) | Draining without a node that is lost for good |
| [change-feed](change-feed.md) | A cursor that both clusters accept, and what the feed costs |
| [customer-keys](customer-keys.md) | SSE-C at the gateway, with the envelope in the content register |
| [object-lock](object-lock.md) | Locks that no merge can weaken |
| [cost-of-the-rules](cost-of-the-rules.md) | What held copies and replaced state cost a drain |
| [cost-of-version-5](cost-of-version-5.md) | What the fixes of cluster version 5 cost a failback |

## Latency and scheduling

| Entry | Subject |
|---|---|
| [drain-at-scale](drain-at-scale.md) | The first seconds, the bulk and the tail of a drain on separate machines |
| [where-the-time-goes](where-the-time-goes.md) | The phases of a failback on separate machines, beside the hardware's limit |
| [scheduler](scheduler.md) | One scheduler for all background work |
| [untuned-loads](untuned-loads.md) | Credits that cover a disk's writeback, and pieces on the link |
| [drain-rate](drain-rate.md) | What limited the drain, found by switching settings during a run |
| [drain-order](drain-order.md) | Corrections first, and the first seconds of a drain |
| [first-seconds](first-seconds.md) | The stale window, the order of replays, and the deadline of corrections |
| [two-way-link](two-way-link.md) | Filling a capped link while the other direction is busy, and during the corrections |
| [rate-cliffs](rate-cliffs.md) | Backlogs that shipped slower than steady replication |
| [slow-nodes](slow-nodes.md) | Detecting a slow node, and moving its work |
| [elastic-share](elastic-share.md) | Why users suffered on one machine, and background work that follows their latency |
| [one-machine-limits](one-machine-limits.md) | What limits the default failback on one machine: the processors, and then the disk |
| [one-machine-history](one-machine-history.md) | Figures of earlier commits on one machine |
| [saturated-machine](saturated-machine.md) | Background work that yields while a machine has more runnable threads than cores |
| [late-replicas](late-replicas.md) | Committing without a replica that is consistently late, and slow failure domains |
| [write-tail](write-tail.md) | What the slowest writes wait for during a drain, late leaders, and a governor with three signals |
| [leader-routing](leader-routing.md) | How the load balancer learns each key's leader |
| [request-routing](request-routing.md) | Leaving a silent leader without a retry storm |
| [transport](transport.md) | The cost of a message between nodes |
| [buffer-reuse](buffer-reuse.md) | Bounding the memory of large buffers |
| [upload-admission](upload-admission.md) | Admitting a few uploads on slow disks |
| [space-admission](space-admission.md) | Who may use the last bytes of a disk |
| [link-monitor](link-monitor.md) | Choosing leaders by their links |
| [fair-admission](fair-admission.md) | Sharing a node among users under overload |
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
| [nine-votes](nine-votes.md) | Three control votes at each site |
| [start-terms](start-terms.md) | Keeping two histories out of one Raft term |
| [restored-disks](restored-disks.md) | Telling a restored disk from a power loss |

## Storage

| Entry | Subject |
|---|---|
| [segment-log](segment-log.md) | How the log writes and syncs |
| [write-back](write-back.md) | A write-back cache in front of Pebble |
| [row-store](row-store.md) | The first index, which that cache replaced |
| [large-index](large-index.md) | An index of 60 million records |
| [index-in-a-drain](index-in-a-drain.md) | The storage layer's share of a drain |
| [log-extents](log-extents.md) | One extent for each segment of the log |
| [index-lookups](index-lookups.md) | Lookups that bypass Pebble's iterators |
| [cold-index](cold-index.md) | A drain into a large, cold index, and what else grows with the store |
| [index-background-work](index-background-work.md) | Users' latency during scans, erasure and compaction |
| [fragments](fragments.md) | Placing, repairing and collecting fragments |
| [packing-the-log](packing-the-log.md) | Finding the bodies to pack, and space under churn |
| [photos-beside-the-log](photos-beside-the-log.md) | Whether mid-sized bodies should bypass the log |
| [write-path](write-path.md) | The CPU time of a write: timer slack, a profile-guided build and huge pages |
| [photo-traffic](photo-traffic.md) | Bytes sent and written per uploaded byte, shared packing, and what limits large uploads |
| [soak](soak.md) | The default rate of the soak, and what disturbed its first hour |
| [appendable-packs](appendable-packs.md) | A prototype that writes photos as stripes instead of through the log |
| [large-reads](large-reads.md) | CPU per byte of large reads |
| [erasure](erasure.md) | Erasing deleted objects within a deadline |
| [encryption-at-rest](encryption-at-rest.md) | Encrypting the log, the index and the control state in one layer |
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
| [version-summaries](version-summaries.md) | Finding a key's current version with a point lookup |
| [versioned-merges](versioned-merges.md) | Where a versioned drain's time goes, and log entries that carry their rows |
| [versioned-drain](versioned-drain.md) | Draining the hot keys of a versioned bucket |
| [key-edit-index](key-edit-index.md) | Merging the units of edited keys |
| [versioned-cold-drain](versioned-cold-drain.md) | Versioned and cold drains on separate machines |
| [bucket-policies](bucket-policies.md) | Authorization with policies |
| [lifecycle](lifecycle.md) | Expiry across a failover |
| [bucket-usage](bucket-usage.md) | Counting each bucket's objects and bytes |

## Operation

| Entry | Subject |
|---|---|
| [catalog-rows](catalog-rows.md) | Buckets and users as rows |
| [operators-and-tenants](operators-and-tenants.md) | The audit log, roles, sessions and quotas |
| [cluster-version](cluster-version.md) | Upgrading one node at a time |
| [old-running-nodes](old-running-nodes.md) | Deleting the code for running nodes of old releases, which was not adopted |
| [deployment-files](deployment-files.md) | Generating the load balancer's configuration and the units |
| [graceful-shutdown](graceful-shutdown.md) | Restarting without a failed write |
| [console-history](console-history.md) | Where the charts' hour of history is kept |
| [newer-clients](newer-clients.md) | What the CRT, OpenTofu and MinIO's tools expect |
| [diagnosis](diagnosis.md) | One diagnosis for the console, `status` and the alerts |
| [sdk-retries](sdk-retries.md) | Failovers that fit an SDK's retry quota |
| [import](import.md) | Moving a bucket in while its users write |

## Testing

| Entry | Subject |
|---|---|
| [audit](audit.md) | Audits of the guarantees, and what they found |
| [history-checker](history-checker.md) | Checking a hundred million operations |
| [chaos-runs](chaos-runs.md) | Making chaos runs able to fail |
| [simulation](simulation.md) | A deployment in virtual time |
| [development-faults](development-faults.md) | Injecting faults into real processes |
| [replay](replay.md) | A CI result that repeats |
| [shard-invariants](shard-invariants.md) | Checking the state machine's invariants in every test |

## Bugs

Each ID links to its entry. The entry of a suspected bug that was not reproduced says what was tried.

| ID | Class | State | Test |
|---|---|---|---|
| [fixes12-01](bug-fixes12-01.md) | LOSS | open | `TestMultipartUploadThatCannotFitEvictsNoHeldCopyOfTheStandby` (test/simulation), expected to fail |
| [import11-01-proxy](bug-import11-01-proxy.md) | LOSS | open | `TestComparisonFindsADeletedKeyOfAnUnrecognizedSource` (internal/importer), expected to fail |
| [K-10](bug-K-10.md) | LOSS | open | `TestPurgeHistoryOfClusterVersion2DistinguishesCollidingPrefixes` (internal/shard, expected failure) |
| [K-8](bug-K-8.md) | LOSS | open | `TestUploadBeforeTheImportOfItsKeyKeepsTheVersionsOfTheSource` (test/migration, expected failure) |
| [operator11-04-generations](bug-operator11-04-generations.md) | LOSS | open | `TestClusterForcedOnBackupsFromBeforeManyGenerationsKeepsItsNewKeys` (test/simulation, expected failure) |
| [outside-06-unlisted](bug-outside-06-unlisted.md) | LOSS | open | `TestComparisonFindsAKeyThatNoListingHas` (internal/importer, expected failure) |
| [K-2-late](bug-K-2-late.md) | LOSS | open | `TestRetiredClusterSuppliesABodyThatThePrimaryLosesDuringTheRebuild` (test/simulation, expected failure) |
| [K-11-in-flight](bug-K-11-in-flight.md) | SECURITY | open | `TestLateBodyGetsNoAccessThatALaterUploadHasRemoved` (test/keysearch, expected failure) |
| [K-20-type](bug-K-20-type.md) | WRONG | open | `TestHeaderEditWithoutADigestKeepsTheTypeOfAnUnshippedUpload` (test/simulation) |
| [K-22](bug-K-22.md) | WRONG | open | `TestSelfCopyAppliesTheGrantsThatTheDrainHasJustRevoked` (test/simulation) |
| [K-23-unshipped-upload](bug-K-23-unshipped-upload.md) | WRONG | open | `TestUndoAfterShardRestoreWritesNoContentOlderThanTheLastShippedOne` (test/simulation) |
| [K-24](bug-K-24.md) | WRONG | open | `TestListingAgreesWithAReadAfterTheOldPrimaryHasReturned` (test/simulation) |
| [K-25](bug-K-25.md) | WRONG | open | `TestCeilingOfAVersionThatArrivesWithAnACLEditKeepsTheGrantsOfAllStates` (test/keysearch) |
| [recovery11-02-many-copies](bug-recovery11-02-many-copies.md) | WRONG | open | `TestUndoRevivesNoKeyWithManyHeldVersionsWhoseLastWasRemovedAfterThePeriod` (test/simulation) |
| [limits-02](bug-limits-02.md) | CRASH | open | `TestIdleConnectionsLeaveDescriptorsForStorage` (internal/s3) |
| [drain12-01](bug-drain12-01.md) | HANG | open | none yet |
| [connectors-09](bug-connectors-09.md) | HANG | open | `TestRateLimitedWebhookReceivesABacklog` (test/scenario) |
| [limits-05](bug-limits-05.md) | HANG | open, apart from the refusals | `TestFullFollowerThatCannotCatchUpRefusesNoUpload` (test/simulation), `TestImportReplacesRowsThatFillTheDisk` (internal/storage/rowstore) |
| [ci-22](bug-ci-22.md) | HANG | open | `TestControlLeaderIsElectedIfThePrimaryFailsJustAfterAVoterReturns` (test/simulation) |
| [ci-23](bug-ci-23.md) | HANG | open | `TestControlLeaderIsElectedIfTheWitnessRestartsInAPartitionThatBeganWithTheLossOfACluster` (test/simulation) |
| [space11-03](bug-space11-03.md) | PROMISE | open | none that fails reliably |
| [connectors-02](bug-connectors-02.md) | PROMISE | open | `TestPendingNotificationSurvivesTheDeletionOfItsBucket` (test/scenario) |
| [outside-07](bug-outside-07.md) | PROMISE | open | `TestWholeObjectIsNotTakenForOneOfItsParts` (internal/importer) |
| [outside-12](bug-outside-12.md) | PROMISE | open | `TestEmptyStorageClassSelectsTheDefault` (test/simulation) |
| [runbook-05](bug-runbook-05.md) | PROMISE | open | `TestRotationOfTheAuthorityWaitsForTheS3Certificate` (test/operation) |
| [runbook-10](bug-runbook-10.md) | PROMISE | open | `TestRestoreSkipsAShardWhoseLeaderOnlyTheOperatorCannotReach` (test/simulation) |
| [runbook-11](bug-runbook-11.md) | PROMISE | open | `TestCertificateOfTheOldAuthorityDoesNotSuppressAnExpiryWarning` (test/operation) |
| [tenants-07](bug-tenants-07.md) | PROMISE | open | `TestQuotaAdmitsAnEditInPlaceWhileVersioningIsSuspended` (test/simulation) |
| [clients11-04](bug-clients11-04.md) | PROMISE | open | `TestPendingExpiryNotificationSurvivesASwitchover` (test/scenario) |
| [clients11-05](bug-clients11-05.md) | PROMISE | open | `TestPendingNotificationSurvivesAChangeOfItsRule` (test/scenario) |
| [hotkeys11-01](bug-hotkeys11-01.md) | PROMISE | open | the expected failure `TestConditionalRevocationsBetweenGrantsAreBounded` (internal/shard) |
| [promises-01](bug-promises-01.md) | PROMISE | open | `TestRestoreWithWriteOffLeavesNoUnreadablePackOfRetainedCopies` (test/simulation) |
| [open10-05](bug-open10-05.md) | PROMISE | open | `TestControlVotersThatRestartTogetherKeepTheRunningLeader` (internal/multiraft) |
| [undo8-03](bug-undo8-03.md) | PROMISE | open | `TestSupersededEditOfADeferredEntryIsRetained` (internal/shard) |
| [C-3](bug-C-3.md) | PROMISE | open | `TestEmptyBucketCanBeDeletedDuringAnOutage` (test/simulation) |
| [ci-18](bug-ci-18.md) | PROMISE | open | `TestStandbyShowsTheEditsOfAForcedPrimaryInOrder` (test/simulation) |
| [clients-06-header-timeout](bug-clients-06-header-timeout.md) | PROMISE | open | `TestLongCopyOutlastsTheHeaderTimeoutOfItsClient` (internal/s3) |
| [fix24-01-longest-round-trip](bug-fix24-01-longest-round-trip.md) | PROMISE | open | `TestSwitchoverForwardsTheLastUploadOfADistantLoadBalancer` (test/simulation) |
| [fix25-03](bug-fix25-03.md) | PROMISE | open | `TestDeletesOfANullVersionShareTheirBacklogEntries`, and the expected failure `TestRemovedNullVersionsShareTheirBacklogEntries` (internal/shard) |
| [lead5-03](bug-lead5-03.md) | PROMISE | open | `TestLateProbeStartsNoElection` (internal/multiraft) |
| [record-16](bug-record-16.md) | PROMISE | open | `TestForwardedReadOutlastsSlowShipping` (test/simulation) |
| [record6-01-late](bug-record6-01-late.md) | PROMISE | open | `TestBucketChangeIsAcknowledgedWithinItsEpoch` (test/simulation) |
| [sdk-01-large-upload](bug-sdk-01-large-upload.md) | PROMISE | open | `TestRefusedLargeUploadIsRepeated` (internal/deploy) |
| [admin5-01-unseen](bug-admin5-01-unseen.md) | LOSS | outside the fault model | `TestControlVotersOnBackupsWaitForStoppedNodes`, `TestReturningNodeKeepsAndReportsTheControlStateThatSnapshotsLost` (test/simulation) |
| [fencing-11-unrecorded](bug-fencing-11-unrecorded.md) | LOSS | outside the fault model | `TestRollbackAfterAnUnrecordedExclusionWaitsForTheAbsentReplica`, `TestReturningReplicaKeepsAndReportsTheWritesThatItsGroupLost` (internal/multiraft) |
| [fencing-12-return](bug-fencing-12-return.md) | LOSS | outside the fault model | `TestControlRollbackAfterAnUnseenReturnLosesNothing`, `TestReturningControlVoterKeepsAndReportsTheWritesThatASnapshotLost` (internal/multiraft) |
| [fix6-02-old-file](bug-fix6-02-old-file.md) | LOSS | outside the fault model | `TestForcedFailoverWithAFileFromBeforeTheReplacementOfTheWitnessShowsTheOldState` (internal/control/coordinator), `TestEpochOfAClusterOnRestoredDisksEndsOnlyByAWriteOff`, `TestReturningDiskIsReportedAfterItsEpochDrainedFromSnapshots` (test/simulation) |
| [core-03-drained](bug-core-03-drained.md) | SECURITY | remainder outside the fault model | `TestShareOfNullVersionDoesNotPublishDrainedContent`, `TestSelfCopyDoesNotRestateGrantsThatTheDrainHasJustReplaced`, `TestShareAfterTheWindowDetectsDrainedContentByItsETag` (test/simulation) |
| [client6-05](bug-client6-05.md) | WRONG | prevented in a strict bucket; otherwise a remainder outside the fault model | `TestListedSizeInAStrictBucketMatchesALaterDownload`, `TestStaleListingOfAnAvailableBucketIsDetectable` (test/simulation), `TestMCDownloadsNoStaleTreeFromAStrictBucket` (test/interop) |
| [fencing-13](bug-fencing-13.md) | WRONG | outside the fault model | `TestDeleteOnAnUnfencedOldPrimaryIsNotUndone`, `TestDeleteAfterTheSecondOfTwoForcedFailoversIsNotUndone`, `TestUnorderedForcedFailoversAreReportedWithTheSupersededWrites`, `TestWritesOfAPrimaryThatRestartsBesideARunningWitnessDrainOrAreReported` (test/simulation) |
| [fix28-02-drained](bug-fix28-02-drained.md) | WRONG | remainder outside the fault model | `TestHeaderEditThatNamesItsVersionStaysBeneathADrainedUpload`, `TestHeaderEditAfterTheWindowLeavesTheDrainedUploadRecoverable` (test/simulation) |
| [forced-retired-old-file](bug-forced-retired-old-file.md) | WRONG | outside the fault model | `TestRetiredClusterCannotBeForcedWithAFileFromBeforeTheRebuild`, `TestControlGroupIsNotRecoveredFromRetiredNodesWithAFileFromBeforeTheRebuild` (test/simulation) |
| [record-19-lost-dates](bug-record-19-lost-dates.md) | WRONG | fixed while two sites have correct clocks; otherwise a remainder outside the fault model | `TestDateOfAWrittenOffUploadValidatesNoLaterContent`, `TestSurvivorWithAWrongClockDatesNeitherItsEpochNorAWrite`, `TestDatesRecoverFromWrongClocksWithoutAReference` (test/simulation) |
| [storage-K15](bug-storage-K15.md) | HANG | limit of full disks, which is reported in advance | `TestSupersededCopiesAreReportedBeforeTheyFillTheDisks`, `TestDisksFullOfSupersededCopiesLoseNothingAndNameTheRemedy`, `TestHeldCopiesLeaveRoomForLiveObjects` (test/simulation) |
| [fix21-04](bug-fix21-04.md) | PROMISE | fixed while two sites have correct clocks; otherwise a remainder outside the fault model | `TestWrongClockEndsNoValidationInARecreatedBucket` (test/simulation), `TestDateOfAFastClockDoesNotBoundABucketWithAnUnusedName` (internal/control) |
| [fix25-01-purge](bug-fix25-01-purge.md) | PROMISE | fixed while two sites have correct clocks; otherwise a remainder outside the fault model | `TestTagEditKeepsTheDateAfterAnUnshippedPurgeOfAWronglyDatedKey` (test/simulation), `TestTagEditKeepsTheDateIfAPurgedFastDateMergesAfterASecondFailover` (internal/shard) |
| [lead5-01](bug-lead5-01.md) | LOSS | not reproduced | none |
| [record5-03](bug-record5-03.md) | SECURITY | not reproduced | none |
| [record-26](bug-record-26.md) | WRONG | not reproduced | none |
| [record-13](bug-record-13.md) | HANG | not reproduced | none |
| [record-14](bug-record-14.md) | HANG | not reproduced | none |
| [record-24](bug-record-24.md) | HANG | not reproduced | none |
| [record-25](bug-record-25.md) | HANG | not reproduced | none |
| [record-8](bug-record-8.md) | HANG | not reproduced | none |
| [fixes12-03](bug-fixes12-03.md) | LOSS | fixed | `TestComparisonFindsEachLiveKeyOfASkippedDirectoryOnce` (internal/importer) |
| [import11-01](bug-import11-01.md) | LOSS | fixed | `TestComparisonFindsADeletedKeyBeforeALargeDirectory` (internal/importer) |
| [import11-04](bug-import11-04.md) | LOSS | fixed | `TestWriteOffReportsImportedVersionsThatWereLostBeneathAnUpload` (test/migration), `TestVersionAboveAnImportShowsThatItsKeyWasImported` (internal/shard) |
| [space11-02](bug-space11-02.md) | LOSS | fixed | `TestObjectThatCannotFitEvictsNoHeldCopyOfTheStandby`, `TestObjectThatCannotFitTakesNoSpaceAndShipsOnceItFits` (test/simulation) |
| [followup11-02](bug-followup11-02.md) | LOSS | fixed | `TestPipedChangesFromNowResumeWithinTheirFirstPage` (test/scenario) |
| [clients11-02](bug-clients11-02.md) | LOSS | fixed | `TestWriteOffImportsAgainAKeyWhoseNoncurrentVersionWasRemoved` (test/migration), `TestComparisonAccountsForEveryAbsentVersion` (internal/importer) |
| [connectors-01](bug-connectors-01.md) | LOSS | fixed | `TestRestoredShardsKeepTheTombstonesOfAnImport` (test/migration) |
| [connectors-05](bug-connectors-05.md) | LOSS | fixed | `TestPipedChangesResumeAfterWhatTheConsumerHasApplied` (test/scenario) |
| [connectors-06](bug-connectors-06.md) | LOSS | fixed | `TestSourceThatMayLackWritesIsUnavailable` (internal/importer) |
| [core11-03](bug-core11-03.md) | LOSS | fixed | `TestRestoreWithoutWriteOffKeepsRetainedCopiesOfARewrittenPack`, `TestRestoreWithoutWriteOffKeepsHeldCopiesOfARewrittenPack` (test/simulation) |
| [feed11-03](bug-feed11-03.md) | LOSS | fixed | `TestPipedInventoryResumesWithinItsFirstPage` (test/scenario) |
| [import11-03](bug-import11-03.md) | LOSS | fixed | `TestNoTombstoneMergesAheadOfAnImportedKey` (internal/shard) |
| [limits-08](bug-limits-08.md) | LOSS | fixed | `TestBurstOfOverwritesGetsNo507AndEvictsNoHeldCopy`, `TestLowSpaceKeepsHeldCopiesThatCannotRelieveIt` (test/simulation) |
| [operator11-01](bug-operator11-01.md) | LOSS | fixed | `TestStandbyOnBackupsGetsTheWritesOfItsLastSecond`, `TestPrimaryAndWitnessOnBackupsServeNothingWithoutAWriteOff` (test/simulation) |
| [last11-01](bug-last11-01.md) | LOSS | fixed | `TestGracefulRestartDoesNotTurnABackupIntoAMove` (test/simulation) |
| [operator11-03](bug-operator11-03.md) | LOSS | fixed | `TestMergeOfAnEarlierShardRestoreKeepsTheWritesOfTheForcedCluster` (test/simulation) |
| [operator11-04](bug-operator11-04.md) | LOSS | fixed | `TestClusterForcedOnBackupsFromBeforeARecoveryKeepsItsNewKeys` (test/simulation) |
| [outside-01](bug-outside-01.md) | LOSS | fixed | `TestListingsReturnEveryEntryOfADeviatingSourceInOrder`, `TestComparisonFindsKeysThatTheListingOfVersionsOmits` (internal/importer) |
| [outside-06](bug-outside-06.md) | LOSS | fixed | `TestOmissionsOfTheListingAreReadFromTheKey` (internal/importer) |
| [recovery11-01](bug-recovery11-01.md) | LOSS | fixed | `TestRefusalForAnUndrainedEpochNamesUnreadableBodies`, `TestRefusalForUnreadableBodiesNamesHeldCopies`, `TestWriteOffOfAnEpochCoversNoBodyOfAnUnreachableSource` (test/simulation), `TestWriteOffFlagTakesOptionalKinds` (cmd/epochstore) |
| [runbook-01](bug-runbook-01.md) | LOSS | fixed | `TestLossOfHeldCopiesNeedsAWriteOff` (test/simulation), `TestHeldCopiesNeedAWriteOffUntilTheyExpire` and `TestOldPrimaryNeedsNoWriteOffWhileItsPeerHasEveryHeldCopy` (internal/control) |
| [runbook-02](bug-runbook-02.md) | LOSS | fixed for damage that exists when the command runs; [K-2-late](bug-K-2-late.md) is open | `TestUndetectedDamageOfTheSourceNeedsAWriteOff` (test/simulation) |
| [runbook-06](bug-runbook-06.md) | LOSS | fixed | `TestRestoreReplacesNoUnshippedUpload`, `TestDryRunOfAnUndoGivesTheRealVerdict` (test/simulation), `TestRestorationChecksAtItsCommitThatTheKeyIsSettled` (internal/gateway) |
| [runbook-09](bug-runbook-09.md) | LOSS | fixed | `TestReplacedFilesInvalidateTheInventory` (internal/pack/disk), `TestFullStrengthWaitsForTheInventoryOfAnOlderDiskCopy` (test/simulation) |
| [tenants-08](bug-tenants-08.md) | LOSS | fixed | `TestDriftingClockOfASiteWithMostVotesEndsNoRetention` (test/simulation) |
| [open10-01](bug-open10-01.md) | LOSS | fixed | `TestImportWaitsForAStandbyThatMayHaveTombstones` (test/migration) |
| [ci-19](bug-ci-19.md) | LOSS | fixed | `TestLowSpaceKeepsHeldCopiesThatCannotRelieveIt` (test/simulation), `TestNodeSeesTheHostDiskOnlyWhenItIsAboutToFill` (internal/tools/devcluster) |
| [import9-01](bug-import9-01.md) | LOSS | fixed | `TestImportRefusesABucketWithTombstones` (test/migration) |
| [lock-01](bug-lock-01.md) | LOSS | fixed | `TestWrongClockOfASiteWithMostVotesEndsNoRetention` (test/simulation) |
| [operators-01](bug-operators-01.md) | LOSS | fixed | `TestDelayedEndOfAnEarlierEvacuationRetiresNoDisk` (internal/control) |
| [21.1](bug-21.1.md) | LOSS | fixed | `TestIsolatedStartNeitherHidesOldDisksNorRejectsTheCurrentOnes` (test/simulation) |
| [21.10](bug-21.10.md) | LOSS | fixed | `TestDamageInAdjacentBlocksIsDecodedAndRepaired` (internal/pack/packstore) |
| [21.12](bug-21.12.md) | LOSS | fixed | `TestDamagedManifestNeverRollsTheStoreBack` (internal/storage/writeback) |
| [21.13](bug-21.13.md) | LOSS | fixed | `TestFirstReleaseDirectoryIsConvertedOnlyOnceThatReleaseHasStopped` (internal/node) |
| [21.2](bug-21.2.md) | LOSS | fixed | `TestNodeRemovalWaitsForLateMounts` (test/simulation) |
| [21.3](bug-21.3.md) | LOSS | fixed | `TestUncommittedEntryWithoutIntactCopyIsDiscardedAfterEveryReplicaRestarts` (internal/multiraft) |
| [21.4](bug-21.4.md) | LOSS | fixed | `TestRestoredShardRegainsFullStrength` (test/simulation) |
| [21.5](bug-21.5.md) | LOSS | fixed | `TestRestoreFromLaggingSurvivorKeepsBodiesDespiteReclaiming` (test/simulation) |
| [22.8](bug-22.8.md) | LOSS | fixed | `TestReplay` (test/keysearch) |
| [admin2-01](bug-admin2-01.md) | LOSS | fixed | `TestForcedFailoverRecoversTheChangesOfTheFirstRelease` (internal/control) |
| [admin2-03](bug-admin2-03.md) | LOSS | fixed | `TestControlRecoveryDoesNotReviveRetiredNodes` (test/simulation) |
| [admin4-01](bug-admin4-01.md) | LOSS | fixed | `TestRestoreRefusesAnUnreadablePackDuringAnElectionInItsSource` (test/simulation) |
| [admin4-02](bug-admin4-02.md) | LOSS | fixed | `TestReplicaReportsABodyThatItCouldNotServe` (internal/storage/rowstore) |
| [admin4-04](bug-admin4-04.md) | LOSS | fixed | `TestExpiredCopiesOfABackupDoNotCountAsRetained` (test/simulation) |
| [admin4-05](bug-admin4-05.md) | LOSS | fixed | `TestRecentDrainCountsAsRetainedCopiesBeforeTheyAreCounted` (internal/control) |
| [admin5-01](bug-admin5-01.md) | LOSS | fixed | `TestControlVotersOnBackupsServeNothingUntilTheyAreRecovered` (test/simulation), `TestLogIDSeparatesControlGroupsOfOneGeneration` (internal/control) |
| [admin5-03](bug-admin5-03.md) | LOSS | fixed | `TestEmptyStandbyIsNotPromotedAfterTheLossOfAllWatermarks` (test/simulation), `TestStandbyGetsImpliedWatermarksUnlessItsShardsMayBeNew` (internal/control) |
| [admin5-03-backup](bug-admin5-03-backup.md) | LOSS | fixed | `TestOldStandbyIsNotPromotedAfterTheLossOfAllWatermarks`, `TestOldStandbyIsReconciledAfterAForcedFailoverWithoutWatermarks`, `TestIntactStandbyDrainsAfterAForcedFailoverWithoutWatermarks`, `TestForcedFailoverPromotesAnUnreconciledStandby` (test/simulation) |
| [admin5-03-forced](bug-admin5-03-forced.md) | LOSS | fixed | `TestOldStandbyIsReconciledAfterAForcedFailoverWithOldWatermarks`, `TestRebuildRestartsAfterAForcedFailoverWithOldWatermarks` (test/simulation), `TestStandbyOfAnOldClusterVersionIsReconciledAfterTheUpgrade` (internal/control/coordinator) |
| [admin5-04](bug-admin5-04.md) | LOSS | fixed | `TestPurgeSelectsANodeThatChecksThePolicy` (internal/admin), `TestRestoreChecksItsBucketsBeforeItCallsANode` (internal/admin) |
| [apps-08](bug-apps-08.md) | LOSS | fixed | `TestAbandonedWriteIsNotDeliveredJustAfterAStart` (internal/deploy) |
| [client2-02](bug-client2-02.md) | LOSS | fixed | `TestEndpointRevealsThatAHeldStreamWasAbandoned` (internal/tools/devcluster) |
| [client5-03](bug-client5-03.md) | LOSS | fixed: prevented in a strict bucket, and otherwise repaired by `drain undo` | `TestUndoRestoresTheTargetOfAnUnshippedReference`, `TestStrictBucketListsNoPackWithoutItsUnshippedReference` (test/simulation), `TestUndoRepairsAResticRepository` (test/interop) |
| [client6-02](bug-client6-02.md) | LOSS | fixed | `TestMultipartSelfCopyStaysBeneathAnUnshippedUpload` (test/simulation), `TestMultipartHeaderEditsStayBeneathUnshippedChanges` (test/interop) |
| [client6-03](bug-client6-03.md) | LOSS | fixed: prevented in a strict bucket, and otherwise repaired by `drain undo` | `TestUndoRestoresWhatAnUnshippedGarbageCollectionDeleted`, `TestStrictBucketShowsNoPackThatAnUnshippedPruneDeleted` (test/simulation), `TestUndoRepairsAResticRepository` (test/interop) |
| [clients-02](bug-clients-02.md) | LOSS | fixed | `TestAbandonedWriteIsNotDelivered` (internal/deploy) |
| [clients-03](bug-clients-03.md) | LOSS | fixed | `TestCopyReportsTheDrainStateOfItsSource` (test/simulation) |
| [core-01](bug-core-01.md) | LOSS | fixed | `TestSwitchoverDropsAbandonedWrite` (test/simulation) |
| [core-04](bug-core-04.md) | LOSS | fixed | `TestCopiesOfADeletedBucketCanBeRestoredAndPurged` (test/simulation) |
| [drain-01](bug-drain-01.md) | LOSS | fixed | `TestFirstDeferredIsTheOldestChangeOfABatch` in `internal/replication` |
| [drain-03](bug-drain-03.md) | LOSS | fixed | `TestUploadTimeoutNeedsTheLeaseAndTheMajorityClock` (internal/maintenance) |
| [drain-08](bug-drain-08.md) | LOSS | fixed | `TestFirstDeferredIsTheOldestChangeOfABatch` in `internal/replication` |
| [drain-K10](bug-drain-K10.md) | LOSS | fixed | `TestRetentionIgnoresAMinorityOfWrongClocks` (test/simulation) |
| [fencing-01](bug-fencing-01.md) | LOSS | fixed | `TestReturningClusterKeepsItsMovedReplicas` (internal/control/coordinator) |
| [fencing-08](bug-fencing-08.md) | LOSS | fixed | `TestUnmergedBucketDoesNotCountAsDeleted` (internal/control) |
| [fencing-11](bug-fencing-11.md) | LOSS | fixed | `TestRollbackWaitsForTheOtherHolderIfThePeerWasAbsent`, `TestVoteFloorOutlastsTheAbsenceOfItsSource` (internal/multiraft) |
| [fencing-11-window](bug-fencing-11-window.md) | LOSS | fixed | `TestRollbackWithoutWatermarkWaitsForTheAbsentReplica`, `TestRollbackToAGracefulStopWaitsForTheOtherHolder` (internal/multiraft), `TestRollbackDirectlyAfterTheFailureOfAPeerLosesNoWrite` (test/simulation) |
| [fencing-12](bug-fencing-12.md) | LOSS | fixed | `TestRestartedBareQuorumOfControlVotersWaitsForAnotherVoter` (internal/multiraft) |
| [fencing-12-partition](bug-fencing-12-partition.md) | LOSS | fixed | `TestControlRollbackBesidePartitionedVotersLosesNothing` (internal/multiraft) |
| [fix1-02](bug-fix1-02.md) | LOSS | fixed | `TestLaterAttemptOfAWriteProbesAgain` (internal/s3) |
| [fix14-02](bug-fix14-02.md) | LOSS | fixed | `TestRestoreRefusesOnlyTheShardWhoseSourceHasALostBody` (test/simulation) |
| [fix17-01](bug-fix17-01.md) | LOSS | fixed | `TestRestoreRefusesALostBodyAfterARestartOfItsSource` (test/simulation), `TestRescanIsPendingUntilAWholePassEnds` (internal/storage/scrub) |
| [fix19-01](bug-fix19-01.md) | LOSS | fixed | `TestRecentDrainCountsAsRetainedCopiesBeforeTheyAreCounted` (internal/control) |
| [fix19-02](bug-fix19-02.md) | LOSS | fixed | `TestRecentDrainCountsAsRetainedCopiesBeforeTheyAreCounted` (internal/control) |
| [fix31-01](bug-fix31-01.md) | LOSS | fixed | `TestReplicaThatReturnsToARolledBackGroupDoesNotDiverge`, `TestAssignedReplicaThatTheBackupsLackDoesNotDiverge`, `TestRestartBesideALeaderChangesNoTerm` (internal/multiraft), `TestStandbyReplicaThatMissedTheReconciliationLosesNoLaterWrite` (test/simulation) |
| [fix31-01-moved](bug-fix31-01-moved.md) | LOSS | fixed | `TestReplicaThatJoinedAfterTheBackupsDoesNotDiverge` (internal/multiraft) |
| [fix33-01](bug-fix33-01.md) | LOSS | fixed | `TestCurrentDiskThatReplacesItsBackupDoesNotDiverge` (internal/multiraft) |
| [fix4-01](bug-fix4-01.md) | LOSS | fixed | `TestMergeAwaitsTheSuccessorOfTheWitness` (internal/control) |
| [fix5-01](bug-fix5-01.md) | LOSS | fixed | `TestStableVersionWaitsForTheReconciliationOfAForcedShard` (internal/replication), `TestCopyCarriesAStableKeyEditThatIsCollectedLater` (internal/shard) |
| [fix5-03](bug-fix5-03.md) | LOSS | fixed | `TestMergeAwaitsTheSuccessorOfTheWitness` (internal/control) |
| [fix6-01](bug-fix6-01.md) | LOSS | fixed | `TestSupersededWitnessIsRetiredOnlyAfterItsTransferOrRemoval` (internal/control) |
| [fix6-02](bug-fix6-02.md) | LOSS | fixed | `TestBackupFromBeforeTheReplacementOfTheWitnessDoesNotDrain` (internal/control/coordinator), `TestMergeDoesNotAwaitAWitnessThatHasTransferred` (internal/control) |
| [fixes7-01](bug-fixes7-01.md) | LOSS | fixed | `TestRestoredReplicaOfAShardIsNotConfirmedUnderTheMembershipOfACheckpoint` (internal/multiraft) |
| [fixes7-02](bug-fixes7-02.md) | LOSS | fixed | `TestRestoredReplicaBesideAnEmptyOneIsCheckedByLateWatermarks` (internal/multiraft) |
| [lead4-unreconciled-expiry](bug-lead4-unreconciled-expiry.md) | LOSS | fixed | `TestStaleVersionDoesNotExpireTheVersionBeneathIt` (internal/maintenance) |
| [lead5-02](bug-lead5-02.md) | LOSS | fixed | `TestRepeatedDeletionUndoesNoLaterChange` (internal/control), `TestRevivedBucketIsKeptAfterALaterCreateBucket` (test/simulation) |
| [lifecycle-01](bug-lifecycle-01.md) | LOSS | fixed | `TestSlowClockDoesNotAgeNewUploads` (test/simulation) |
| [lifecycle-02](bug-lifecycle-02.md) | LOSS | fixed | `TestRevivedBucketWithUploadsStaysPrivateAndIsReported` (test/simulation) |
| [lifecycle-03](bug-lifecycle-03.md) | LOSS | fixed | `TestExpiryNeedsTheNewerVersionsThatTheScanSaw` (internal/maintenance) |
| [operator-02](bug-operator-02.md) | LOSS | fixed | `TestEmptyDataDirectoriesDoNotAttachUsedPackDisks` (test/simulation) |
| [operator-07](bug-operator-07.md) | LOSS | fixed | `TestRetentionStartsAfterTheDrain` (test/simulation) |
| [operator-09](bug-operator-09.md) | LOSS | fixed | `TestRestoreWithoutWriteOffKeepsRetainedCopies` (test/simulation) |
| [operator-11](bug-operator-11.md) | LOSS | fixed | `TestReturningClusterKeepsItsMovedReplicas` (internal/control/coordinator) |
| [operator-12](bug-operator-12.md) | LOSS | fixed | `TestMergeKeepsTheLatestChangeOfEachRegisterInAnyOrderOfNodes` (internal/control) |
| [operator-13](bug-operator-13.md) | LOSS | fixed | `TestRestoreRefusesASourceWithoutAQuorum` (test/simulation) |
| [ops-03](bug-ops-03.md) | LOSS | fixed | `TestRevivedBucketKeepsItsOpenUploads` (test/simulation) |
| [ops-04](bug-ops-04.md) | LOSS | fixed | `TestOldDisksThatReturnBeforeTheWitnessAreRejected`, `TestOldDisksThatReturnBeforeTheOnlyCurrentVoterAreRejected` (test/simulation) |
| [ops-06](bug-ops-06.md) | LOSS | fixed | `TestControlRecoveryNeedsAMajorityOfThePrimary` (test/simulation) |
| [record-12](bug-record-12.md) | LOSS | fixed | `TestMergeKeepsTheUsersAndKeysOfBothGroups` (internal/control) |
| [record4-01](bug-record4-01.md) | LOSS | fixed | `TestDeleteUnusedBucketSeesUploadThatRacesItsStart` (internal/gateway) |
| [recovery-02](bug-recovery-02.md) | LOSS | fixed | `TestMergeTakesEveryMergedField` (internal/control) |
| [recovery-04](bug-recovery-04.md) | LOSS | fixed | `TestRepeatedForcedFailoversLoseNoBucketAndNoRevocation` (internal/control) |
| [recovery-05](bug-recovery-05.md) | LOSS | fixed | `TestPurgeHistoryDistinguishesCollidingPrefixes` (internal/shard) |
| [recovery-07](bug-recovery-07.md) | LOSS | fixed | `TestRebuildRefusesAPrimaryWithoutAQuorum` (test/operation) |
| [restore7-01](bug-restore7-01.md) | LOSS | fixed | `TestRestoredVoterBesideAnEmptyWitnessWaitsForTheCurrentVoter` (test/simulation) |
| [restore7-02](bug-restore7-02.md) | LOSS | fixed | `TestRestoredReplicaBesideAnEmptyOneStartsNoShardWithIncompleteWatermarks` (internal/multiraft) |
| [retention-01](bug-retention-01.md) | LOSS | fixed | `TestUploadAfterPurgeGetsAnEntryOfItsOwnEpoch` in `internal/shard` |
| [retention-03](bug-retention-03.md) | LOSS | fixed | `TestReplay` (test/keysearch), for the copy's position; none for the race |
| [retention-06](bug-retention-06.md) | LOSS | fixed | `TestCopyReportsTheDrainStateOfItsSource` (test/simulation) |
| [sdk-03](bug-sdk-03.md) | LOSS | fixed | `TestResumedNodeDropsWritesAbandonedInAnEarlierEpoch` (test/scenario), `TestStalledProbeDetectsAClose` (internal/s3) |
| [storage-07](bug-storage-07.md) | LOSS | fixed | `TestBodyOfAnEditedRowIsServedAndReusedOnlyIfItIsTheSame` (internal/storage/rowstore) |
| [storage-K01](bug-storage-K01.md) | LOSS | fixed | `TestShardWhoseLastEntryIsDamagedOnEveryCopyServesNoRead` (internal/multiraft) |
| [storage-K05](bug-storage-K05.md) | LOSS | fixed | `TestUnreadablePageCostsOnlyItsRecords` (internal/storage/segmentlog) |
| [undo7-03](bug-undo7-03.md) | LOSS | fixed | `TestUndoThatFillsTheDisksEvictsNoneOfItsSources`, `TestUndoPausesTheEvictionForALimitedTime` (test/simulation) |
| [units-07](bug-units-07.md) | LOSS | fixed | `TestReplay` (test/keysearch) |
| [votes7-02](bug-votes7-02.md) | LOSS | fixed | `TestControlVotersAreNotConfirmedUnderTheMembershipOfTheirCheckpoint` (internal/multiraft) |
| [followup11-01](bug-followup11-01.md) | SECURITY | fixed | `TestRequestedNameIsNoAliasOfAnotherKey` (internal/importer) |
| [K-11](bug-K-11.md) | SECURITY | fixed | `TestLateBodyGetsNoAccessThatALaterOfferHasRemoved`, `TestRemovalUncoversNoVersionBeneathAMissingUpload`, `TestSearch` (test/keysearch), `TestRebuiltClusterRefusesTheContentThatALostUploadReplaced` (test/simulation) |
| [import11-02](bug-import11-02.md) | SECURITY | fixed | `TestRequestedNameIsNoAliasOfAnotherKey` (internal/importer) |
| [operator11-02](bug-operator11-02.md) | SECURITY | fixed | `TestRestoredShardErasesPurgedNamesFromItsFeed` (test/simulation) |
| [outside-03](bug-outside-03.md) | SECURITY | fixed | `TestSourceMustShowThatItHasNoObjectLock`, `TestTagsAreReadWithoutTheirCount` (internal/importer) |
| [recovery11-03](bug-recovery11-03.md) | SECURITY | fixed | `TestRestoreRefusesANameThatIsPublicForSomeClients` (test/simulation) |
| [runbook-03](bug-runbook-03.md) | SECURITY | fixed | `TestRestoredTagsGrantNothingUntilTheyAreSet`, `TestRestoreRefusesANameThatPublishesTheObject` (test/simulation) |
| [runbook-04](bug-runbook-04.md) | SECURITY | fixed | `TestRestoredTagsGrantNothingUntilTheyAreSet` (test/simulation), `TestRestorationUnderATagPolicyNeedsAcceptsTagsDuringAnUpgrade` (internal/gateway) |
| [tenants-02](bug-tenants-02.md) | SECURITY | fixed | `TestProtocol/LinksSelectNoOtherOperation` (test/protocol) |
| [tenants-05](bug-tenants-05.md) | SECURITY | fixed | `TestProtocol/SessionSelfCopyIsAuthorizedWithStoredTags`, `TestProtocol/SessionActions` (test/protocol) |
| [tenants-09](bug-tenants-09.md) | SECURITY | fixed | `TestEpochDrainsOnlyAfterTheForcedClusterIsReconciled` (internal/control/coordinator) |
| [open10-02](bug-open10-02.md) | SECURITY | fixed | `TestVersionRemovalDoesNotRevealWhichKeysTheSourceHas` (test/migration) |
| [failback9-04](bug-failback9-04.md) | SECURITY | fixed | `TestReplay` (test/keysearch) |
| [import9-02](bug-import9-02.md) | SECURITY | fixed | `TestRequestsThatCannotImportTheirKey` (test/migration) |
| [operators-03](bug-operators-03.md) | SECURITY | fixed | `TestSessionCreatesABucketOnlyWithSettingsThatItMayChange` (test/operation) |
| [feed8-02](bug-feed8-02.md) | SECURITY | fixed | `TestFeedRefusesTheLimitsOfAListing` (test/simulation) |
| [access8-01](bug-access8-01.md) | SECURITY | fixed | `TestUndoExposesNoUnshippedKeyWhoseTagsWereEdited`, `TestUndoExposesNoKeyWhoseEditedCopyWasEvicted` (test/simulation) |
| [strict-copy-tags](bug-strict-copy-tags.md) | SECURITY | fixed | `TestSelfCopyArrivesWithTheTagsThatAStrictEditGaveItsSource` (test/keysearch) |
| [access7-02-rest](bug-access7-02-rest.md) | SECURITY | fixed | `TestWriteDoesNotRestateTheStateOfAPurgedObject` (test/simulation) |
| [edits7-02](bug-edits7-02.md) | SECURITY | fixed | `TestHeaderEditOfS3cmdAcrossASecondFailoverPublishesNothing`, `TestSelfCopyAfterASwitchoverRestatesNothingThatTheDrainHasJustReplaced` (test/simulation) |
| [last7-01](bug-last7-01.md) | SECURITY | fixed | `TestMultipartSelfCopyKeepsATagEditThatDrainsBeforeItsCompletion` (test/simulation) |
| [undo7-02-rest](bug-undo7-02-rest.md) | SECURITY | fixed | `TestUndoKeepsATagEditThatWasMadeOnOlderContent` (test/simulation) |
| [21.8](bug-21.8.md) | SECURITY | fixed | `TestCompactErasesPurgedKeysFromTheDrainLog` (test/simulation) |
| [22.10](bug-22.10.md) | SECURITY | fixed | `TestRevivedBucketWithUploadsStaysPrivateAndIsReported` (test/simulation) |
| [23.1](bug-23.1.md) | SECURITY | fixed | `TestProtocol/HealthCheckMethods` (test/protocol) |
| [23.2](bug-23.2.md) | SECURITY | fixed | `TestProtocol/OnlyOwnerManagesPolicy` (test/protocol) |
| [23.3](bug-23.3.md) | SECURITY | fixed | `TestProtocol/UploadGrantsNothing` (test/protocol) |
| [23.4](bug-23.4.md) | SECURITY | fixed | `TestProtocol/TagConditionsIgnoreCase` (test/protocol) |
| [23.5](bug-23.5.md) | SECURITY | fixed | `TestProtocol/ConditionsNeedReadAccess` (test/protocol) |
| [23.6](bug-23.6.md) | SECURITY | fixed | `TestProtocol/OperatorPurge` (test/protocol) |
| [access7-01](bug-access7-01.md) | SECURITY | fixed | `TestReplay`, "a self-copy publishes the upload that follows a removal" and "a self-copy publishes the successor of a removed null version" (test/keysearch) |
| [access7-02](bug-access7-02.md) | SECURITY | fixed, for the two minutes of [replaced state](replaced-state.md) | `TestSelfCopyDoesNotRestateTheGrantsOfAPurgedObject` (test/simulation); `TestReplay` (test/keysearch) |
| [admin2-01-recent-key](bug-admin2-01-recent-key.md) | SECURITY | fixed | `TestForcedFailoverRecoversTheRevocationOfARecentKeyOfTheFirstRelease`, `TestForcedFailoverIntersectsTheUnorderedBucketPermissionsOfTheFirstRelease` (internal/control) |
| [admin6-01](bug-admin6-01.md) | SECURITY | fixed | `TestCopyWaitsForUploadsAfterItsScan`, `TestWriteOffCoversUploadsAfterTheScanOfACopy` (test/simulation) |
| [client5-02](bug-client5-02.md) | SECURITY | fixed | `TestHeaderEditOfS3cmdPublishesNoUnshippedChange`, `TestHeaderEditOfS3cmdAcrossTheDrainPublishesNothing` (test/simulation); `TestHeaderEditsStayBeneathUnshippedChanges` (test/interop) |
| [client5-04](bug-client5-04.md) | SECURITY | fixed | `TestPeerShowsNoEditFromAfterAVersionsReplacement`, `TestCeilingOutlastsAFailoverAndEndsWithALocalEdit` and the property `access` of `TestSearch` (test/keysearch) |
| [core-03](bug-core-03.md) | SECURITY | fixed | `TestShareOfNullVersionDoesNotPublishPulledContent`, `TestSelfCopyDoesNotUndoThePulledRevocation` (test/simulation) |
| [edits7-01](bug-edits7-01.md) | SECURITY | fixed | `TestHeaderEditOfS3cmdAcrossASwitchoverPublishesNothing` (test/simulation) |
| [edits7-03](bug-edits7-03.md) | SECURITY | fixed | `TestLongMultipartSelfCopyKeepsARevocationThatDrainsBeforeItsCompletion` (test/simulation) |
| [fencing-03](bug-fencing-03.md) | SECURITY | fixed | `TestLostDeletionsAreRecoveredInAnyOrderOfNodes` (internal/control) |
| [fencing-04](bug-fencing-04.md) | SECURITY | fixed | `TestPermissionChangeFencesNodesThatLackIt` (internal/control/coordinator) |
| [fix1-04](bug-fix1-04.md) | SECURITY | fixed | `TestVersionedSelfCopyRefusesTheDateOfAnUnshippedUpload` (test/simulation) |
| [fix10-01](bug-fix10-01.md) | SECURITY | fixed | `TestReplay` and `TestSearch/sibling-conditions` (test/keysearch) |
| [fix10-02](bug-fix10-02.md) | SECURITY | fixed | `TestReplay` and `TestSearch/sibling-tags` (test/keysearch) |
| [fix11-01](bug-fix11-01.md) | SECURITY | fixed | `TestBoundEditOfMultipartUploadGrantsNothingOnSelfCopy` and `TestBoundEditDoesNotReachMultipartUploadWithSameMD5` (internal/shard) |
| [fix11-02](bug-fix11-02.md) | SECURITY | fixed | `TestReplay` and `TestSearch/bound-copies` (test/keysearch) |
| [fix11-03](bug-fix11-03.md) | SECURITY | fixed | `TestEditWithDateConditionKeepsTagsOfSibling` (test/keysearch), `TestPolicyMustAcceptEveryTagSet` (internal/bucket/policy) |
| [fix15-03-dated-copy](bug-fix15-03-dated-copy.md) | SECURITY | fixed | `TestSelfCopyWithDateConditionKeepsTagsOfSibling` (internal/shard), `TestSearch/tagging-copies` (test/keysearch) |
| [fix15-03-multipart](bug-fix15-03-multipart.md) | SECURITY | fixed | `TestBoundTagEditReachesMultipartUploadWithSameETag` (internal/shard) |
| [fix15-sibling-order](bug-fix15-sibling-order.md) | SECURITY | fixed | `TestReplay` (test/keysearch) |
| [fix18-01](bug-fix18-01.md) | SECURITY | fixed | `TestSkippedEpochsHoldUpEveryOlderBucket` (internal/control) |
| [fix19-03](bug-fix19-03.md) | SECURITY | fixed | `TestBucketThatIsMergedAfterAWriteOffIsNotPublic` (internal/control) |
| [fix20-02](bug-fix20-02.md) | SECURITY | fixed | `TestCopyOfAlternativeTagsNeedsPermissionToReadTags` (test/keysearch) |
| [fix20-grantee-copy](bug-fix20-grantee-copy.md) | SECURITY | fixed | `TestGranteeCopyKeepsRestrictionsOfSibling` (test/keysearch) |
| [fix20-grantee-copy-source](bug-fix20-grantee-copy-source.md) | SECURITY | fixed | `TestGranteeCopyKeepsRestrictionsOfSource` (test/keysearch); `TestGranteeOnlyRevokesUntilTheKeyIsSettled` (test/simulation) |
| [fix23-01](bug-fix23-01.md) | SECURITY | fixed | `TestBucketThatIsMergedAfterAWriteOffIsNotPublic` (internal/control) |
| [fix25-02](bug-fix25-02.md) | SECURITY | fixed | `TestEditOfGranteeCopyKeepsRestrictionsOfSibling` (test/keysearch) |
| [fix28-01](bug-fix28-01.md) | SECURITY | fixed | `TestSelfCopyThatNamesThePulledVersionHasItsOwnACL` (test/simulation) |
| [fix29-01](bug-fix29-01.md) | SECURITY | fixed | `TestDeletesAndRevocationsOvertakeUrgentBodies` (internal/replication) |
| [fix3-01](bug-fix3-01.md) | SECURITY | fixed | `TestEditRefusesASharedDate` (test/simulation) |
| [fix32-01](bug-fix32-01.md) | SECURITY | fixed | `TestSuspendedSelfCopyDoesNotPublishWhatItPulls`, `TestVersionedSelfCopyFailsIfItsPullReplacesTheNullVersion` (test/simulation) |
| [fix32-02](bug-fix32-02.md) | SECURITY | fixed | `TestSelfCopyThatRejectsTheUnpulledVersionHasItsOwnACL` (test/simulation) |
| [fix34-01](bug-fix34-01.md) | SECURITY | fixed | `TestStandbyEnforcesUnpulledPendingRecordOnlyAfterBeingPrimary` (internal/shard) |
| [fix34-02](bug-fix34-02.md) | SECURITY | fixed | `TestLaterPublicUploadDoesNotPublishRevokedContent` (test/simulation), `TestCeilingEndsWithTheBodyAndIsCollected` (internal/shard), the property `denial` of `TestSearch` (test/keysearch) |
| [fix35-02](bug-fix35-02.md) | SECURITY | fixed | `TestSelfCopyOfANoncurrentNullVersionFailsOnlyIfItsPullReplacesIt` (test/simulation) |
| [fix37-01](bug-fix37-01.md) | SECURITY | fixed | `TestSelfCopyOfANullVersionBeneathAMarkerFailsIfItsPullReplacesIt` (test/simulation) |
| [fix8-01](bug-fix8-01.md) | SECURITY | fixed | `TestReplay` and `TestSearch/sibling-edits` (test/keysearch) |
| [fix8-01-sibling-edit](bug-fix8-01-sibling-edit.md) | SECURITY | fixed | `TestBoundRevocationReachesUnshippedSelfCopy` (internal/shard), `TestReplay` (test/keysearch) |
| [fix9-02](bug-fix9-02.md) | SECURITY | fixed | `TestReplay` and `TestSearch/sibling-grants` (test/keysearch) |
| [guards-01](bug-guards-01.md) | SECURITY | fixed | `TestProtocol/RevokedKeyChangesNoSetting` (test/protocol) |
| [guards-03](bug-guards-03.md) | SECURITY | fixed | `TestHeaderCannotOverridePresignedDigest` (internal/s3/auth) |
| [guards-04](bug-guards-04.md) | SECURITY | fixed | `TestFieldsOfVersion2CannotBeJoined` (internal/s3/auth) |
| [guards-06](bug-guards-06.md) | SECURITY | fixed | `TestReplay` (test/keysearch), for the added version; none for the policy |
| [guards-07](bug-guards-07.md) | SECURITY | fixed | `TestProtocol/PresignedLength` (test/protocol) |
| [guards-08](bug-guards-08.md) | SECURITY | fixed | `TestProtocol/OwnershipChangeStopsUpload` (test/protocol) |
| [guards-09](bug-guards-09.md) | SECURITY | fixed | `TestCompactErasesTagsThatABoundEditReplaced` (test/simulation), `TestUnboundValuesAreErasedWhetherTheEditPrecedesOrFollowsTheScan` (internal/shard) |
| [guards-10](bug-guards-10.md) | SECURITY | fixed | `TestDenialReportsAPullOnlyToPermittedReaders` (test/simulation) |
| [guards-11](bug-guards-11.md) | SECURITY | fixed | `TestProtocol/LaterUserInheritsNothing` (test/protocol) |
| [guards-12](bug-guards-12.md) | SECURITY | fixed | `TestDrainPublishesNoObjectUnderADeletedPolicy` (test/simulation) |
| [hist-09](bug-hist-09.md) | SECURITY | fixed | `TestGrantSparesAVersionBeneathAnUnreadTarget`, `TestPullGrantsNothingBeneathAnUnreadTarget`, `TestGrantWaitsForAnUnreadRemoval` (internal/replication) |
| [history-04](bug-history-04.md) | SECURITY | fixed | `TestDelayedSelfCopyInheritsACollectedKeyEdit` (internal/shard) |
| [history-05](bug-history-05.md) | SECURITY | fixed | `TestDelayedSelfCopyInheritsAKeyEditThatArrivesOverwritten` (internal/shard) |
| [late-policy](bug-late-policy.md) | SECURITY | fixed | `TestDelayedChangeDoesNotReplaceALaterOne`, `TestDelayedChangeDoesNotCommitInALaterEpoch` (internal/control) |
| [lead4-removed-source](bug-lead4-removed-source.md) | SECURITY | fixed | `TestReplay` (test/keysearch) |
| [lead4-stable-edit](bug-lead4-stable-edit.md) | SECURITY | fixed | `TestSurvivorEditsNamedVersionAtTheStableVersion` (internal/shard) |
| [leads2-01](bug-leads2-01.md) | SECURITY | fixed | `TestRenamedBucketBlocksPublicAccessAtClusterVersion2` (internal/control) |
| [operator-08](bug-operator-08.md) | SECURITY | fixed | `TestRestoreFromARestoredPeerRevivesNoPurgedCopy` (test/simulation) |
| [ops-01](bug-ops-01.md) | SECURITY | fixed | `TestForcedFailoverRetainsDeletedObjectsOnlyOfVersionedBuckets` (test/simulation) |
| [ops-07](bug-ops-07.md) | SECURITY | fixed | `TestIntactNodesNeverJoinASecondHistory` (test/simulation) |
| [record2-02](bug-record2-02.md) | SECURITY | fixed | `TestReplay` and `TestSearch/siblings` (test/keysearch) |
| [record2-03](bug-record2-03.md) | SECURITY | fixed | `TestRecreatedBucketUndoesNoDeleteUnderItsName` (test/simulation) |
| [record2-05](bug-record2-05.md) | SECURITY | fixed | `TestReplay` and `TestSearch/null-removals` (test/keysearch) |
| [record6-03](bug-record6-03.md) | SECURITY | fixed | `TestPulledPendingRecordIsEnforcedAfterFailback` (internal/replication), `TestStandbyEnforcesUnpulledPendingRecordOnlyAfterBeingPrimary` (internal/shard) |
| [retention-02](bug-retention-02.md) | SECURITY | fixed | `TestSelfCopyOfAGranteeDoesNotPublishAnUnshippedUpload` (test/simulation) |
| [s3-01](bug-s3-01.md) | SECURITY | fixed | `TestConcurrentChangeDoesNotUndoARevocation`, `TestConcurrentChangesDoNotCombineGrantsWithDisabledACLs`, `TestSwitchoverDropsAbandonedBucketChange` (test/simulation), `TestDeletionDoesNotOutlastTheRevocationOfItsPermission` (internal/control) |
| [s3-02](bug-s3-02.md) | SECURITY | fixed | `TestProtocol/OwnershipControlsTransferNoObject` (test/protocol) |
| [s3-03](bug-s3-03.md) | SECURITY | fixed | `TestProtocol/TagInAnotherCaseGrantsNothing` (test/protocol) |
| [s3-04](bug-s3-04.md) | SECURITY | fixed | `TestProtocol/LifecycleCannotBypassDenyOfAbortsOrVersions` (test/protocol) |
| [storage-04](bug-storage-04.md) | SECURITY | fixed | `TestCompactErasesNamesThatNoDrainListed` (test/simulation) |
| [storage-09](bug-storage-09.md) | SECURITY | fixed | `TestCompactLogPrunesTheBodyListOfAMissingSegment` (internal/storage/rowstore) |
| [undo7-01](bug-undo7-01.md) | SECURITY | fixed | `TestPurgeDuringAnUndoLeavesNoObject` (test/simulation), `TestContentIsNotWrittenBackAfterItsPurge` (internal/shard) |
| [undo7-02](bug-undo7-02.md) | SECURITY | fixed | `TestUndoRestoresTheNewestTagsOfBothClusters`, `TestUndoPublishesNothingThroughATag` (test/simulation) |
| [units-02](bug-units-02.md) | SECURITY | fixed | `TestDelayedSelfCopyInheritsAStableRevocation` (internal/shard) |
| [units-08](bug-units-08.md) | SECURITY | fixed | `TestReplay` (test/keysearch) |
| [units-09](bug-units-09.md) | SECURITY | fixed | `TestReplay` (test/keysearch) |
| [units-10](bug-units-10.md) | SECURITY | fixed | `TestReplay` (test/keysearch) |
| [units-11](bug-units-11.md) | SECURITY | fixed | `TestReplay` (test/keysearch) |
| [fixes12-02](bug-fixes12-02.md) | WRONG | fixed | `TestSelfCopyCarriesNoDigestInMetadataThatOnlyResemblesOne` (internal/object) |
| [K-27](bug-K-27.md) | WRONG | fixed | `TestQuickVerifyComparesOpenUploads` (internal/admin) |
| [console-1](bug-console-1.md) | WRONG | fixed | `TestHistoryCountsEachSampleOnceAndLeavesGapsEmpty` (internal/admin), `TestTabThatIsOpenedAfterADrainShowsItsStaleAnswers` (test/monitoring) |
| [console-3](bug-console-3.md) | WRONG | fixed | `TestLookupShowsThePurgeThatCoversAKey` (test/simulation) |
| [console-4](bug-console-4.md) | WRONG | fixed | `TestNotificationLagIsPartialWithoutAShardOrBeforeADrain` (internal/admin) |
| [console-5](bug-console-5.md) | WRONG | fixed | `TestEmptyLastReportOfAPrimarySaysThatLaterWritesAreUnknown` (internal/admin) |
| [tenants-03](bug-tenants-03.md) | WRONG | fixed | `TestLoadBalancerGetsARefusalOnlyAfterTheBody` (test/simulation) |
| [K-20](bug-K-20.md) | WRONG | fixed | `TestHeaderEditKeepsTheTypeAndDigestOfAnUnshippedUpload` (test/simulation), `TestDigestHeadersAreRecognizedByTheWordsOfTheirNames` (internal/object) |
| [K-28](bug-K-28.md) | WRONG | fixed | `TestReadOfAnUnknownSubresourceIsRefused` (test/simulation), `TestOperationThatIsNewerThanTheModelIsRefusedByItsSubresource` (internal/s3) |
| [connectors-04](bug-connectors-04.md) | WRONG | fixed | `TestLastNotificationAfterTwoFailoversIsTheStateOfItsKey`, `TestQuickSwitchoversSendNoReconcileMessage` (test/scenario) |
| [outside-10](bug-outside-10.md) | WRONG | fixed | `TestNotificationOfASelfCopyHasAGreaterSequencer` (test/scenario), `TestSequencerOfAHeaderEditLiesBetweenThoseOfTwoContents` (internal/feed/notify) |
| [outside-11](bug-outside-11.md) | WRONG | fixed | `TestNotificationFilterReadsBackUnchanged` (test/scenario) |
| [K-23](bug-K-23.md) | WRONG | fixed | `TestUndoAfterShardRestoreWritesNoContentOlderThanTheDeletedOne` (test/simulation) |
| [core11-02](bug-core11-02.md) | WRONG | fixed | `TestRestoredShardDatesContentAfterItsDeletedPredecessor` (test/simulation) |
| [feed11-04](bug-feed11-04.md) | WRONG | fixed | `TestInventoryShowsNoGrantThatTheAccessCeilingRefuses` (test/simulation) |
| [backlog-04](bug-backlog-04.md) | WRONG | fixed | `TestRemovalsOfManyVersionsDrainBeforeNewKeys` (internal/replication) |
| [clients11-01](bug-clients11-01.md) | WRONG | fixed | `TestFailoverDuringAnImportServesNoNoncurrentVersionOfTheSource` (test/migration) |
| [clients11-03](bug-clients11-03.md) | WRONG | fixed | `TestUndoRestoresNoKeyThatWasDeletedBeforeItsImport` (test/migration) |
| [connectors-07](bug-connectors-07.md) | WRONG | fixed | `TestFollowerOfChangesMovesToTheNewPrimary` (test/scenario) |
| [connectors-10](bug-connectors-10.md) | WRONG | fixed | `TestImportedVersionsOfOneSecondShareTheirDate` (internal/shard) |
| [connectors-11](bug-connectors-11.md) | WRONG | fixed | `TestChangeOfEffectiveGrantsAsksConsumersForAnInventory` (test/simulation) |
| [connectors-13](bug-connectors-13.md) | WRONG | fixed | none in the repository; `TestThumbnailServiceIsRightAfterAFailback` (test/scenario) runs the changed path, and the original case passes |
| [connectors-14](bug-connectors-14.md) | WRONG | fixed | `TestEveryShardRestoredFromEmptyDisksSendsReconcile` (test/scenario) |
| [core11-01](bug-core11-01.md) | WRONG | fixed | `TestRebuiltClusterWipedBeforeItsFirstWatermarkIsIncomplete` (test/simulation) |
| [feed11-02](bug-feed11-02.md) | WRONG | fixed | `TestFeedOfAStrictBucketReportsAReplacedGrantDuringTheOutage` (test/simulation) |
| [feed11-06](bug-feed11-06.md) | WRONG | fixed | `TestMissingPositionNeedsReconcileOnlyAfterANewIncarnation` (internal/feed/notify) |
| [ledger-01](bug-ledger-01.md) | WRONG | fixed | `TestFeedOfAStrictBucketReportsNoProvisionalState`, `TestFeedOfAStrictBucketReportsARevocationDuringTheOutage` (test/simulation) |
| [ledger-03](bug-ledger-03.md) | WRONG | fixed | `TestFeedOfAStrictBucketReportsNoProvisionalState` (test/simulation) |
| [ledger-04](bug-ledger-04.md) | WRONG | fixed | `TestFeedReportsADrainedUploadWithoutItsRevokedGrant` (test/simulation) |
| [outside-02](bug-outside-02.md) | WRONG | fixed | `TestListingsReturnEveryEntryOfADeviatingSourceInOrder`, `TestInconsistentSourceIsRefused` (internal/importer) |
| [quorum-06](bug-quorum-06.md) | WRONG | fixed | `TestReplicaThatReceivesNothingIsReportedAndRepaired`, `TestStatusReportsAStandbyThatCannotReachTheWitness` (test/simulation) |
| [recovery11-02](bug-recovery11-02.md) | WRONG | fixed | `TestUndoRevivesNoKeyWhoseLastVersionWasRemovedAfterThePeriod` (test/simulation) |
| [review-5](bug-review-5.md) | WRONG | fixed | `TestFileOpenedDuringReadErrorsIsDecryptedAfterwards` (internal/storage/encryptedfs) |
| [runbook-07](bug-runbook-07.md) | WRONG | fixed | `TestUndoRevivesNoKeyThatWasDeletedAfterThePeriod` (test/simulation) |
| [undo8-01](bug-undo8-01.md) | WRONG | fixed | `TestUndoAfterShardRestoreIgnoresContentRemovedBeforeTheFailover` (test/simulation) |
| [access7-03](bug-access7-03.md) | WRONG | fixed | `TestCeilingOfAVersionThatArrivesWithATagEditIgnoresADenyStatementThatNoVersionMatches`, `TestCeilingKeepsADenyStatementThatAnOverwrittenTagMatches` (test/keysearch) |
| [fixes7-03](bug-fixes7-03.md) | WRONG | fixed | `TestRecoveredGroupDoesNotLeadBesideADepartingVoter`, `TestRecoveryIsRepeatedWithoutAVoterThatMissedIt` (internal/control/coordinator) |
| [record7-01](bug-record7-01.md) | WRONG | fixed | `TestSelfCopySharesAnUploadThatFollowsADrainedPurge` (test/simulation) |
| [strict7-03-sibling](bug-strict7-03-sibling.md) | WRONG | fixed | `TestSelfCopyKeepsAGrantThatAStrictEditGaveItsSibling` (test/keysearch) |
| [22.1](bug-22.1.md) | WRONG | fixed | `TestPullShowsNoRemovedVersion` (internal/replication) |
| [22.11](bug-22.11.md) | WRONG | fixed | `TestUploadCreationChecksTheCurrentVersion` (test/simulation) |
| [22.12](bug-22.12.md) | WRONG | fixed | `TestDateOfADeletedBucketDoesNotValidateInItsSuccessor` (internal/control) |
| [22.2](bug-22.2.md) | WRONG | fixed | `TestReplay` (test/keysearch) |
| [22.3](bug-22.3.md) | WRONG | fixed | `TestReplay` (test/keysearch) |
| [22.4](bug-22.4.md) | WRONG | fixed | `TestReplay` (test/keysearch) |
| [22.5](bug-22.5.md) | WRONG | fixed | `TestPullIncludesKeyEdits` (internal/replication) |
| [22.6](bug-22.6.md) | WRONG | fixed | `TestUndeleteShowsNoRevokedVersion` (internal/replication) |
| [22.7](bug-22.7.md) | WRONG | fixed | `TestPendingRecordDecidesConditionsUntilItMerges` (internal/replication) |
| [22.9](bug-22.9.md) | WRONG | fixed | `TestReplay` (test/keysearch) |
| [admin2-02](bug-admin2-02.md) | WRONG | fixed | `TestClusterThatHasLostEveryLogCannotBeForced` (test/simulation) |
| [admin5-02](bug-admin5-02.md) | WRONG | fixed | `TestDrainReportDefaultsToTheOtherClusterAfterAForcedFailover` (test/simulation) |
| [admin5-05](bug-admin5-05.md) | WRONG | fixed | `TestPrimaryWithADeadShardFailsOverAndIsRestored` (test/operation) |
| [admin6-02](bug-admin6-02.md) | WRONG | fixed | `TestRemovalHoldsACopyUntilALaterVersionHasShipped` (internal/replication), `TestCopyWaitsForUploadsAfterItsScan` (test/simulation), `TestRebuildTargetStaysFixedDuringContinuousWrites` (internal/control/coordinator) |
| [admin6-03](bug-admin6-03.md) | WRONG | fixed | `TestCopyWaitsForUploadsAfterItsScan` (test/simulation) |
| [apps-05](bug-apps-05.md) | WRONG | fixed | `TestPartCopyAcceptsADateThatHolds`, `TestCompletionRefusesPartsOfTwoContentsUnderOneDate` (test/simulation) |
| [apps-06](bug-apps-06.md) | WRONG | fixed | `TestOneClockOfABareQuorumDatesNoWrite` (test/simulation) |
| [client5-01](bug-client5-01.md) | WRONG | fixed | `TestHeaderEditThatNamesTheCurrentVersionStaysBeneathUnshippedChanges` (test/simulation) |
| [client6-01](bug-client6-01.md) | WRONG | fixed | `TestSelfCopyThatRestatesTheMetadataWaitsUntilItCanRestore` (test/simulation) |
| [client6-04](bug-client6-04.md) | WRONG | fixed | `TestBatchDeletionThatAFailoverInterruptsAnswers500`, `TestBatchDeletionContinuesAfterASwitchover` (test/simulation) |
| [client6-06](bug-client6-06.md) | WRONG | fixed | `TestTimeEditOfRcloneKeepsTheChecksumOfAnUnshippedUpload` (test/simulation); `TestSearch/digests` (test/keysearch) |
| [clients-01](bug-clients-01.md) | WRONG | fixed | `TestNewProxySendsNothingToTheStandby` (internal/deploy) |
| [clients-08](bug-clients-08.md) | WRONG | fixed | `TestCompletionComparesAReplacedPartByItsETag` (internal/gateway) |
| [clients-09](bug-clients-09.md) | WRONG | fixed | `TestPartCopyRefusesTheDateOfAnUnshippedUpload`, `TestEditRefusesTheDateOfAnUnshippedUpload` (test/simulation) |
| [drain-02](bug-drain-02.md) | WRONG | fixed | `TestCompletionReplacesThePeersCompletion` (internal/shard) |
| [drain-07](bug-drain-07.md) | WRONG | fixed | `TestAbortedUploadStaysEnded` (internal/shard) |
| [drain-K18](bug-drain-K18.md) | WRONG | fixed | `TestSearch` (test/keysearch), with `-search.events 1`; no dedicated test |
| [fencing-02](bug-fencing-02.md) | WRONG | fixed | `TestReplacedGroupStaysFencedWithoutVotersInTheForcedCluster` (internal/control/coordinator) |
| [fencing-07](bug-fencing-07.md) | WRONG | fixed | `TestForwardedListPartsShowsOnlyShippedParts` (test/simulation) |
| [fencing-09](bug-fencing-09.md) | WRONG | fixed | `TestReversedSwitchoverFails` (internal/control/coordinator) |
| [fix14-01](bug-fix14-01.md) | WRONG | fixed | `TestPlaceholdersAreCountedAndRepairedWithoutARead` (test/simulation), `TestOnlyConsecutiveReadFailuresCountTowardAWriteOff` (internal/replication) |
| [fix2-02](bug-fix2-02.md) | WRONG | fixed | `TestForcedShardAppliesACollectedDeleteAfterShippingAnEditOfItsVersion` (internal/shard) |
| [fix21-02](bug-fix21-02.md) | WRONG | fixed | `TestDateOfACoveredVersionDoesNotValidateAfterAFailbackBeforeTheDrain` (internal/shard) |
| [fix28-02](bug-fix28-02.md) | WRONG | fixed | `TestHeaderEditFailsIfItsPullReplacesTheNamedVersion` (test/simulation) |
| [fix28-03](bug-fix28-03.md) | WRONG | fixed | `TestBacklogIsKeptUntilTheReceiverHasItsFirstWatermarks` (internal/replication) |
| [fix3-04](bug-fix3-04.md) | WRONG | fixed | `TestPurgesMoveADateAtMostOneSecondAhead` (internal/shard) |
| [fix30-01](bug-fix30-01.md) | WRONG | fixed | `TestRebuildLosesTheResultsOfAWrittenOffEpoch` (internal/control) |
| [fix35-01](bug-fix35-01.md) | WRONG | fixed | `TestHeaderEditThatRemovesExpiresStaysBeneathAnUnshippedUpload` (test/simulation) |
| [fix4-02](bug-fix4-02.md) | WRONG | fixed | `TestPurgesMoveADateAtMostOneSecondAhead` (internal/shard) |
| [fix6-03](bug-fix6-03.md) | WRONG | fixed | `TestSettledKeyDoesNotHideASimilarKeyOfAnotherBucket` (internal/replication) |
| [force7-01](bug-force7-01.md) | WRONG | fixed | `TestNodeOnAnEmptyOrRestoredDiskDoesNotResumeTheReplacedControlGroup`, `TestRestartedControlGroupServesOnceEveryNodeOfAnEmptyStandbyAnswers` (test/simulation) |
| [forced-empty](bug-forced-empty.md) | WRONG | fixed | `TestEmptyClusterCannotBeForced` (test/simulation) |
| [forced-retired](bug-forced-retired.md) | WRONG | fixed | `TestClusterThatARebuildRetiredCannotBeForced`, `TestClusterWithSparesIsForcedOnceTheyAreConfirmedAsUnused` (test/simulation) |
| [hist-04](bug-hist-04.md) | WRONG | fixed | `TestSelfCopyInTransitLabelsNoOtherVersion` (test/simulation) |
| [hist-07](bug-hist-07.md) | WRONG | fixed | `TestRestoreFindsAVersionBeneathASelfCopy` (test/simulation) |
| [hist-10](bug-hist-10.md) | WRONG | fixed | `TestLegacySelfCopyConvergesWhenItsKeyEditMergesFirst` (internal/shard) |
| [history-02](bug-history-02.md) | WRONG | fixed | `TestOpenUploadKeepsItsListedPart` (internal/shard) |
| [history-03](bug-history-03.md) | WRONG | fixed | `TestNullVersionStaysTheTargetWhenVersioningBegins` (internal/gateway) |
| [lead4-idempotence](bug-lead4-idempotence.md) | WRONG | fixed | `TestMergeCancelsEditBeneathBoundOneInOneStep` (internal/object) |
| [lead5-05](bug-lead5-05.md) | WRONG | fixed | `TestUnlistedDiskIsAcceptedOnlyFromThePreviousRelease` (internal/node) |
| [lead5-06](bug-lead5-06.md) | WRONG | fixed | `TestFirstErasureRetriesBeforeItDiscardsAManifest` (test/simulation) |
| [lead6-first-seconds](bug-lead6-first-seconds.md) | WRONG | fixed | `TestPrimaryWipedBeforeItsFirstWatermarkServesNoEmptyStore` (test/simulation) |
| [lifecycle-05](bug-lifecycle-05.md) | WRONG | fixed | `TestProtocol/RepeatedCompletionIsVerified`, `TestProtocol/OnlyInitiatorRepeatsCompletion` (test/protocol) |
| [lifecycle-06](bug-lifecycle-06.md) | WRONG | fixed | `TestProtocol/HTTPTrailerIsNotIgnored` (test/protocol) |
| [lifecycle-07](bug-lifecycle-07.md) | WRONG | fixed | `TestProtocol/PlusInCopySourceIsASpace` (test/protocol) |
| [lifecycle-08](bug-lifecycle-08.md) | WRONG | fixed | `TestIdempotencyKeyDoesNotRepeatADelete` (internal/tools/devcluster) |
| [operator-05](bug-operator-05.md) | WRONG | fixed | `TestLeavingNodeCannotBeAdded` (internal/control/coordinator) |
| [operator-10](bug-operator-10.md) | WRONG | fixed | `TestVerifyComparesOpenUploads` (internal/admin) |
| [ops-05](bug-ops-05.md) | WRONG | fixed | `TestDrainReportShowsAnEpochThatTheWinningGroupNeverKnew` (test/simulation) |
| [ops-07-all-empty](bug-ops-07-all-empty.md) | WRONG | fixed | `TestEmptyInitialNodesServeNoEmptyStoreWhileAddedNodesAreDown`, `TestEmptyNodesStartADeploymentOnlyOnCommand`, `TestEveryCopyOfTheBootstrapTokenEndsWithTheFirstStart` (test/simulation) |
| [ops-07-empty-start](bug-ops-07-empty-start.md) | WRONG | fixed | `TestEmptyVotersThatStartFirstServeNoEmptyStore`, `TestEmptyDataDirectoriesDoNotAttachUsedPackDisks` (test/simulation) |
| [ops-08](bug-ops-08.md) | WRONG | fixed | `TestControlRecoveryNeedsAMajorityOfTheStandby` (test/simulation) |
| [record-19](bug-record-19.md) | WRONG | fixed | `TestDateOfUndrainedEpochNeverValidatesAtAnyClockOffset` (internal/shard) |
| [record-19-bucket](bug-record-19-bucket.md) | WRONG | fixed | `TestDateFarAheadOfADeletedBucketDoesNotValidateInItsSuccessor` (internal/control), `TestDeleteBucketReportsTheLatestDateOfItsObjects` (internal/gateway) |
| [record-19-collected](bug-record-19-collected.md) | WRONG | fixed | `TestDateOfCollectedObjectNeverValidatesAtAnyClockOffset`, `TestIssuerValidatesNoOtherContentAtLargeClockOffsets` (internal/shard), `TestLaterDateNeverValidatesAfterDatesWereLost` (internal/control) |
| [record-19-copied-shard](bug-record-19-copied-shard.md) | WRONG | fixed | `TestCopiedShardDoesNotValidateADateThatItsPeerCollected` (internal/shard), `TestDrainRecordsTheLatestDateOfAnEpoch` (internal/control/coordinator), `TestEveryDrainStoresTheLatestDate` (internal/control) |
| [record-19-versions](bug-record-19-versions.md) | WRONG | fixed | `TestDateOfAVersionFromTheOtherSideOfAFailoverNeverValidates`, `TestUncoveredVersionDoesNotValidateADateThatASlowClockRepeated`, `TestIssuerValidatesNoOtherVersionAtLargeClockOffsets` (internal/shard) |
| [record-20](bug-record-20.md) | WRONG | fixed | `TestOldDisksWithoutWatermarksServeNoRead` (internal/multiraft) |
| [record-22](bug-record-22.md) | WRONG | fixed | `TestLeaderClockDoesNotDateMarkers` (internal/maintenance) |
| [record-9](bug-record-9.md) | WRONG | fixed | `TestOverwriteWithinOneSecondNeverValidatesOtherContent`, `TestDateOfOtherContentNeverValidates` (internal/shard) |
| [record6-02](bug-record6-02.md) | WRONG | fixed | `TestPullIsSkippedUntilThePeerShardReturns` (internal/replication), `TestSkippedPullMakesAnotherPullIncomplete` (internal/gateway) |
| [recovery-01](bug-recovery-01.md) | WRONG | fixed | `TestForcedFailoverKeepsTheWatermarks` (internal/control/coordinator) |
| [recovery-01-survivor](bug-recovery-01-survivor.md) | WRONG | fixed | `TestClusterForcedFromABackupGetsTheShippedObjectsAgain` (test/simulation) |
| [recovery-08](bug-recovery-08.md) | WRONG | fixed | `TestRestoreFromBackupReportsNoAppliedUploadAsSuperseded` (test/simulation) |
| [restore7-03](bug-restore7-03.md) | WRONG | fixed | `TestEmptyReplicasOfAWholeShardDoNotResumeTheReplacedControlGroup` (test/simulation) |
| [restore7-04](bug-restore7-04.md) | WRONG | fixed | `TestStatusNamesTheRecoveryIfRestoredVotersOfAForcedClusterStartFirst` (test/simulation) |
| [restored-date](bug-restored-date.md) | WRONG | fixed | `TestStableVersionUpdateKeepsADateThatIsAhead` (internal/shard) |
| [retention-04](bug-retention-04.md) | WRONG | fixed | `TestAnswerRetainsOnlyTheOfferedObject` (internal/shard) |
| [retention-05](bug-retention-05.md) | WRONG | fixed | `TestOverwrittenContentShipsWithItsLastMetadata` (internal/replication) |
| [retention-07](bug-retention-07.md) | WRONG | fixed | `TestAnswerRetainsOnlyTheOfferedObject` (internal/shard) |
| [review-04](bug-review-04.md) | WRONG | fixed | `TestCompletionMayEchoEveryListedPart` (internal/s3) |
| [review-05](bug-review-05.md) | WRONG | fixed | `TestCreateBucketBesideDeleteBucketIsNeverNotFound` (test/simulation) |
| [sole-voter-read](bug-sole-voter-read.md) | WRONG | fixed | `TestSoleVoterReadsItsLastWriteAfterARestart` (internal/multiraft) |
| [split-edit](bug-split-edit.md) | WRONG | fixed | `TestSeededForcedFailoverPastUnknownEpochs` (test/simulation) |
| [strict7-01](bug-strict7-01.md) | WRONG | fixed | `TestDeposedLeaderReportsNoStaleRecordAsSettled` (internal/replication) |
| [strict7-02](bug-strict7-02.md) | WRONG | fixed | `TestEditInAStrictBucketNamesNoStaleVersion` (test/simulation) |
| [strict7-03](bug-strict7-03.md) | WRONG | fixed | `TestEditInAStrictBucketChangesNoNoncurrentVersion` (test/simulation) |
| [tools-01](bug-tools-01.md) | WRONG | fixed | `TestRestoreFromARestoredPeerKeepsCollectedDeletes` (test/simulation), `TestRestoreFromARebuiltPeerKeepsCollectedDeletes` (test/operation) |
| [units-03](bug-units-03.md) | WRONG | fixed | `TestReplay` (test/keysearch) |
| [units-05](bug-units-05.md) | WRONG | fixed | `TestReplay` (test/keysearch) |
| [units-12](bug-units-12.md) | WRONG | fixed | `TestReplay` (test/keysearch) |
| [units-13](bug-units-13.md) | WRONG | fixed | `TestReplay` (test/keysearch) |
| [unknown-subresource](bug-unknown-subresource.md) | WRONG | fixed | `TestEveryOperationOfTheS3ModelIsServedOrRefused`, `TestOperationThatIsNewerThanTheModelIsRefusedByItsID` (internal/s3) |
| [23.8](bug-23.8.md) | CRASH | fixed | `TestIncompleteRequestsAreBounded` (internal/network/transport) |
| [earlier-01](bug-earlier-01.md) | CRASH | fixed | `TestAdmittedWritesLeaveRoomForTheirFlush` (internal/storage/rowstore) |
| [expect-panic](bug-expect-panic.md) | CRASH | fixed | `TestPanicOfAnyCallbackFailsOnlyItsRequest` (internal/s3) |
| [fix23-03](bug-fix23-03.md) | CRASH | fixed | `TestClusterVersionDoesNotRisePastARunningMember` (internal/control/controlrpc) |
| [guards-02](bug-guards-02.md) | CRASH | fixed | `TestProtocol/FormExpansionIsBounded` (test/protocol) |
| [lead5-04](bug-lead5-04.md) | CRASH | fixed | `TestClusterVersionDoesNotRisePastARunningMember` (internal/control/controlrpc) |
| [ops-02](bug-ops-02.md) | CRASH | fixed | `TestServerCommandConvertsADirectoryOfTheFirstRelease` (test/upgrade) |
| [record-14-stop](bug-record-14-stop.md) | CRASH | fixed | `TestNodeWithoutSpaceForItsConfigurationKeepsRunning` (test/simulation) |
| [recovery-09](bug-recovery-09.md) | CRASH | fixed | `TestDamageIsRecordedWhenItsReaderFailsFirst` (internal/node) |
| [renewal-01](bug-renewal-01.md) | CRASH | fixed | `TestRenewalDuringAnAdoptionGrantsNoLease` (internal/control/controlrpc) |
| [storage-05](bug-storage-05.md) | CRASH | fixed | `TestDamageIsRecordedWhenItsReaderFailsFirst` (internal/node) |
| [storage-06](bug-storage-06.md) | CRASH | fixed | `TestDamageIsRecordedWhenItsReaderFailsFirst` (internal/node) |
| [backlog-01](bug-backlog-01.md) | HANG | fixed | `TestRefusedBacklogShipsAfterTheRetrySlotsRanOut`, `TestWaitingVersionsBeyondTheRetrySlotsBlockNoOtherKey` (internal/replication) |
| [backlog-02](bug-backlog-02.md) | HANG | fixed | `TestRowsOfACommandAreIndependentOfTheHistory`, `TestPendingOffersOfAKeyAreBounded`, `TestLifetimeIndexFindsTheHighestVersionAtAWrite` (internal/shard), `TestKeyEditIsShippedOnlyAfterItsLastSlice` (internal/replication) |
| [limits-01](bug-limits-01.md) | HANG | fixed | `TestRowsOfACommandAreIndependentOfTheHistory`, `TestCoalescingAndSlicesChangeNoVersion`, `TestKeyWithTooManyEditsRefusesOnlyWritesThatEndARun` (internal/shard) |
| [limits-03](bug-limits-03.md) | HANG | fixed | `TestOnlyDeletesThatRemoveSomethingMayUseTheEndOfTheReserve`, `TestDeletesOfSmallObjectsWaitForTombstonesOnAFullDisk` (test/simulation) |
| [limits-04](bug-limits-04.md) | HANG | fixed | `TestIdleNotificationRulesNeedNoGoroutinesWhileTheStandbyIsDown` (test/scenario) |
| [limits-06](bug-limits-06.md) | HANG | fixed | `TestSlowFollowerDoesNotFillTheOtherLogs` (test/simulation) |
| [limits-07](bug-limits-07.md) | HANG | fixed | `TestReplacedVideosShipToAStandbyWithRoomForFew` (test/simulation), `TestTokenHasOneHolderWhileChunksAreRefused` (internal/replication) |
| [limits-K32](bug-limits-K32.md) | HANG | fixed | `TestLogsArePackedOnFileSystemsThatTheyHaveFilled` (test/simulation) |
| [quorum-01](bug-quorum-01.md) | HANG | fixed | `TestCrashLoopOfThePreferredControlLeaderDoesNotPreventAFailover`, `TestRepairDelaySpansControlLeaders` (internal/control/coordinator), `TestCrashingNodeEarnsLeadershipByStayingUp` (internal/multiraft) |
| [quorum-02](bug-quorum-02.md) | HANG | fixed | `TestShardShipsWhileItsPreferredLeaderLacksLinks`, `TestFailuresThatAffectAllReplicasMoveNoLeader` (test/simulation) |
| [quorum-04](bug-quorum-04.md) | HANG | fixed | `TestControlLeadershipReturnsToThePrimaryWithoutItsFirstVoter`, `TestSomeClusterServesIfTheStandbyLeadsAcrossASlowLink`, `TestControlLeadershipStaysAwayFromAVoterThatCannotWin` (internal/control/coordinator) |
| [quorum-05](bug-quorum-05.md) | HANG | fixed | `TestVotesReturnBesideANodeThatAcceptsNoConnection` (test/simulation), `TestLearnerThatStaysSilentHoldsUpNoOtherVote` (internal/control/coordinator) |
| [review-3](bug-review-3.md) | HANG | fixed | `TestSendersShareOneAttemptToReachASilentNATSServer` (internal/feed/notify) |
| [review-4](bug-review-4.md) | HANG | fixed | `TestImportRefusesAKeyThatExceedsOneCommand` (internal/gateway) |
| [runbook-08](bug-runbook-08.md) | HANG | fixed | `TestStandbyThatMissedTheReplacementOfTheWitnessTakesOver` (internal/control/coordinator) |
| [space11-01](bug-space11-01.md) | HANG | fixed | `TestFullStandbyKeepsTheEndOfItsReserveForRemovals`, `TestFullStandbyDefersDeletesOfSmallObjects` (test/simulation) |
| [failback9-01](bug-failback9-01.md) | HANG | fixed | `TestCompactHurriesAPeriodicPassThatAwaitsCheckpoints` (test/simulation) |
| [operators-04](bug-operators-04.md) | HANG | fixed | `TestBacklogFromBeforeARotationDrains` (test/storage) |
| [fix20-03-replaced](bug-fix20-03-replaced.md) | HANG | fixed | `TestMergeReadsFewVersionsAboveCopiedNullVersion` (internal/shard) |
| [21.11](bug-21.11.md) | HANG | fixed | `TestBacklogShipsToAClusterWithOnePackDisk` (test/simulation) |
| [21.6](bug-21.6.md) | HANG | fixed | `TestRestoreFreesTheSpaceThatItNeeds` (test/simulation) |
| [21.7](bug-21.7.md) | HANG | fixed | `TestControlGroupRecoversFromThreeWipedVoters` (test/simulation) |
| [admin2-04](bug-admin2-04.md) | HANG | fixed | `TestNodeFetchesTheCatalogFromANodeThatItDoesNotKnow` (internal/control/coordinator) |
| [admin3-01](bug-admin3-01.md) | HANG | fixed | `TestWriteOffCopiesObjectsWithoutTheirUnreadableBodies` (test/simulation) |
| [admin3-02](bug-admin3-02.md) | HANG | fixed | `TestMoveToARemovedNodeIsRedirectedOnceThatNodeIsDown` (internal/control/coordinator) |
| [admin3-03](bug-admin3-03.md) | HANG | fixed | `TestBitFlipNeverChangesAStoredConfiguration` (internal/control) |
| [admin3-04](bug-admin3-04.md) | HANG | fixed | `TestNodesWithBlockedDataDisksAreDownUntilTheDisksRespond` (test/simulation), `TestDiskMonitorSuspendsOnlyWhileTheDiskIsBlocked` (internal/node) |
| [admin3-05](bug-admin3-05.md) | HANG | fixed | `TestRecoveredGroupHasNoRetiredVoter` (internal/control) |
| [admin3-06](bug-admin3-06.md) | HANG | fixed | `TestImportIntoAnEmptyTableMayUseAsMuchSpaceAsUploads` (internal/storage/rowstore) |
| [admin4-03](bug-admin4-03.md) | HANG | fixed | `TestStopEndsABlockedStart` (cmd/epochstore) |
| [admin5-06](bug-admin5-06.md) | HANG | fixed | `TestFailoverSucceedsDirectlyAfterARebuild` (test/simulation) |
| [apps-02](bug-apps-02.md) | HANG | fixed | `TestRequestIsHeldOnlyOnce` (internal/deploy) |
| [apps-04](bug-apps-04.md) | HANG | fixed | `TestReplacedProcessHoldsNoRequest` (internal/deploy) |
| [apps-07](bug-apps-07.md) | HANG | fixed | `TestRefusalForOverloadIsNotRepeated` (internal/deploy), `TestUnavailableShardAsksForNoRepetition` (test/simulation) |
| [batch-size](bug-batch-size.md) | HANG | fixed | `TestRecordsThatExceedOneCommandShip` (internal/replication) |
| [ci-15](bug-ci-15.md) | HANG | fixed | `TestCrashDoesNotGiveAMovedReplicasTableToALaterIncarnation` (internal/multiraft) |
| [client2-03](bug-client2-03.md) | HANG | fixed | `TestReplacedProcessFollowsThePrimary`, `TestReplacedProcessEndsRequestToFrozenNodeAndExits`, `TestReplacedProcessKeepsRequestToResumedNode` (internal/deploy) |
| [client3-01](bug-client3-01.md) | HANG | fixed | `TestMergeOfAnEditedKeyReadsFewVersions` and `TestSettledChangesEqualAFullSettlement` (internal/shard) |
| [client4-01](bug-client4-01.md) | HANG | fixed | `TestDistantClusterIsFollowed`, `TestReplacedProcessFollowsADistantCluster`, `TestBuiltInChecksResumeOnceANodeIsFast` (internal/deploy) |
| [client4-04](bug-client4-04.md) | HANG | fixed | `TestHeldRequestsAreReleasedGradually` (internal/deploy) |
| [client4-04-saturated](bug-client4-04-saturated.md) | HANG | fixed | `TestNodeWithSaturatedHandshakesStaysUp` (internal/deploy) |
| [core-02](bug-core-02.md) | HANG | fixed | `TestUploadListingContinuesWithinOneKey` (internal/gateway) |
| [drain-04](bug-drain-04.md) | HANG | fixed | `TestVersionThatKeepsBeingReplacedShips` (internal/replication) |
| [drain-06](bug-drain-06.md) | HANG | fixed | `TestWaitingTransfersRenewTheirStagedBlobs` (internal/replication) |
| [drain-K21](bug-drain-K21.md) | HANG | fixed | `TestLostBodyDoesNotBlockTheDeletionOfAnotherBucket` (test/simulation) |
| [drain-K21-forced](bug-drain-K21-forced.md) | HANG | fixed | `TestLostBodyInACompleteCopyBlocksOnlyItsOwnKey`, `TestLostBodyDoesNotKeepAnotherBucketRevived` (test/simulation) |
| [drain-K21-versioned](bug-drain-K21-versioned.md) | HANG | fixed | `TestLostBodyInACompleteCopyDoesNotBlockVersionedExpiry`, `TestContentThatALostBodyReplacesCanBeRestored` (test/simulation) |
| [earlier-02](bug-earlier-02.md) | HANG | fixed | `TestRefusalEndsReplicationCallOfUnknownOutcome` (internal/shard/shardrpc) |
| [earlier-04](bug-earlier-04.md) | HANG | fixed | `TestMovingTheLeadersReplicaDoesNotStallWrites` (internal/multiraft) |
| [fencing-05](bug-fencing-05.md) | HANG | fixed | `TestRestartDoesNotRepeatTheFailoverHoldDown` (internal/control/coordinator) |
| [fencing-06](bug-fencing-06.md) | HANG | fixed | `TestClusterReturnsOneNodeShortAfterAMove` (internal/control/coordinator) |
| [fencing-10](bug-fencing-10.md) | HANG | fixed | `TestEveryChangeOfABucketSettingIsWindowedAndCheckedAgainstItsOrigin` (internal/control) |
| [fix12-01](bug-fix12-01.md) | HANG | fixed | `TestNodeWithoutSpaceForItsConfigurationCountsAsDown/forced_failover` (test/simulation) |
| [fix12-02](bug-fix12-02.md) | HANG | fixed | `TestNodeWithoutSpaceForItsConfigurationCountsAsDown/automatic_failover` (test/simulation) |
| [fix12-05](bug-fix12-05.md) | HANG | fixed | `TestNodeWithoutSpaceForItsConfigurationCountsAsDown/removal` (test/simulation) |
| [fix15-01](bug-fix15-01.md) | HANG | fixed | `TestMergeReadsFewVersionsAfterRemovalOfNullVersion` (internal/shard) |
| [fix15-04](bug-fix15-04.md) | HANG | fixed | `TestRemovalsAfterFailbackAddFewKeyEditsToEachMerge` (internal/shard) |
| [fix16-01](bug-fix16-01.md) | HANG | fixed | `TestLateBackgroundFragmentContinuesIfTheOtherNodesCannotHoldACode` (internal/pack/packstore) |
| [fix16-03](bug-fix16-03.md) | HANG | fixed | `TestShutdownEndsWhenCloseBlocks` (cmd/epochstore) |
| [fix16-04](bug-fix16-04.md) | HANG | fixed | `TestForcedFailoverSucceedsAsTheFirstChangeOnAFullDisk` (test/simulation) |
| [fix2-01](bug-fix2-01.md) | HANG | fixed | `TestControlVotersRestartGracefullyWhileTwoAreAbsent`, `TestControlVoterCrashesDirectlyAfterAnElectionWhileTwoAreAbsent`, `TestAbsentControlVoterReturnsAfterTwoStoppedGracefully` (internal/multiraft) |
| [fix2-03](bug-fix2-03.md) | HANG | fixed | `TestIdleShardReturnsOneNodeShortAfterGracefulStops`, `TestRollbackAfterGracefulStopsWaitsForTheOtherHolder`, `TestWatermarkExposesTheBackupOfAGracefullyStoppedReplica` (internal/multiraft) |
| [fix20-01](bug-fix20-01.md) | HANG | fixed | `TestRepeatedEditsOfOldVersionAddOneSnapshotPerRegister` (internal/shard) |
| [fix20-03](bug-fix20-03.md) | HANG | fixed | `TestMergeReadsReplacementOfCopiedNullVersion` (internal/shard) |
| [fix20-03-unshipped](bug-fix20-03-unshipped.md) | HANG | fixed | `TestCopiedNullVersionStaysUntilItsKeyIsSettled` (test/simulation) |
| [fix22-01](bug-fix22-01.md) | HANG | fixed | `TestVoterThatIsMarkedSlowIsExcludedOnlyWhileItLags` (internal/multiraft) |
| [fix3-02](bug-fix3-02.md) | HANG | fixed | `TestInlineVersionReplacedWithinRoundTripShips` (internal/replication) |
| [fix3-03](bug-fix3-03.md) | HANG | fixed | `TestReplacedVersionShipsWhileEpochIsUndrained` (internal/replication) |
| [fix31-02](bug-fix31-02.md) | HANG | fixed | `TestUrgentBodyShipsWhileSmallUploadsOverloadTheLink` (internal/replication), `TestLinkSharesBytesWhateverTheMessageSizes` (internal/scheduler) |
| [fix32-03](bug-fix32-03.md) | HANG | fixed | `TestReplicaOfARestoredShardIsCreatedWithoutAPacedFlush` (internal/multiraft) |
| [fix36-01](bug-fix36-01.md) | HANG | fixed | `TestRemovalThatEmptiesAKeyDoesNotHoldACopy`, `TestRemovalHoldsACopyOfAKeyThatKeepsTwoVersions` (internal/replication) |
| [fix36-02](bug-fix36-02.md) | HANG | fixed | `TestOlderVersionShipsWhileTheNullVersionIsRemovedAndUploaded`, `TestOlderVersionShipsWhileTheCurrentVersionIsRemovedAndUploaded` (internal/replication) |
| [fix7-01](bug-fix7-01.md) | HANG | fixed | `TestMergeKeepsANodeWhoseSuccessorWasRemoved` (internal/control) |
| [fix8-02](bug-fix8-02.md) | HANG | fixed | `TestRemovedSiblingsAddNoRowsForCopiesOfThePeer` (internal/shard) |
| [fix8-02-local-copies](bug-fix8-02-local-copies.md) | HANG | fixed | `TestRemovedSiblingsAddBoundedRowsForLocalCopies` (internal/shard); `TestUnsettledKeyAdmitsALimitedNumberOfSelfCopies` (test/simulation) |
| [fix9-01](bug-fix9-01.md) | HANG | fixed | `TestMergeOfTwoRemovalsKeepsThreeFailureDomains` (internal/control) |
| [force7-02](bug-force7-02.md) | HANG | fixed | `TestStatusNamesAWorkingCommandIfTwoVotersStayDownAfterAPowerLoss`, `TestStatusNamesTheRecoveryIfAnEmptyVoterOfAForcedClusterReachesTheOldGroupFirst` (test/simulation) |
| [haproxy](bug-haproxy.md) | HANG | fixed | `TestIdleClientsDoNotBlockOthers` (internal/deploy) |
| [hist-01](bug-hist-01.md) | HANG | fixed | `TestVersionsOfAnEditedKeyDrainWhileTheKeyIsWritten` (internal/replication), for the cause |
| [hist-02](bug-hist-02.md) | HANG | fixed | `TestVersionsOfAnEditedKeyDrainWhileTheKeyIsWritten` (internal/replication) |
| [hist-03](bug-hist-03.md) | HANG | fixed | `TestVersionsOfAnEditedKeyDrainWhileTheKeyIsWritten` (internal/replication) |
| [lead4-one-short](bug-lead4-one-short.md) | HANG | fixed | `TestLoadedShardReturnsOneNodeShortAfterASimultaneousShutdown` (internal/multiraft) |
| [lead5-07](bug-lead5-07.md) | HANG | fixed | `TestCloseDiscardsThePiecesThatWaitForASlowDisk` (internal/pack/packstore) |
| [operator-01](bug-operator-01.md) | HANG | fixed | `TestRebuildEndsWithTheCopyToARestoredShard` (internal/control/coordinator) |
| [operator-04](bug-operator-04.md) | HANG | fixed | `TestEmptyNodeGetsTheConfigurationFromAnAddedNode` (internal/control/coordinator) |
| [overload](bug-overload.md) | HANG | fixed | `TestUploadsBeyondTheRateOfTheDisksGetSlowDown` (test/simulation) |
| [overload-log](bug-overload-log.md) | HANG | fixed | `TestUploadsBeyondTheRateOfPackingGetSlowDown` (test/simulation), `TestBackgroundWriteOutlastsStreamTimeoutOnlyWhileTheDiskProgresses` (internal/pack/packstore) |
| [overload-slow-disk](bug-overload-slow-disk.md) | HANG | fixed | `TestLateBackgroundFragmentTimesOutAndThePackUsesANarrowerCode` (internal/pack/packstore), `TestLatePackingRefusesNoUploadWhileTheLogHasAmpleSpace` (test/simulation) |
| [record-14-leader](bug-record-14-leader.md) | HANG | fixed | `TestControlCommandsSucceedWhileTheLeaderHasNoSpace` (test/simulation) |
| [record-23](bug-record-23.md) | HANG | fixed | `TestUploadsBeyondTheRateOfTheDisksGetSlowDown` (test/simulation), `TestElectionSucceedsWhileSyncsOutlastItsTimeout` (internal/multiraft) |
| [record-27](bug-record-27.md) | HANG | fixed | `TestRequestToFrozenNodeEnds` (internal/deploy) |
| [record2-01](bug-record2-01.md) | HANG | fixed | `TestReplacedVersionsShipBesideUrgentContent` (internal/replication) |
| [record2-04](bug-record2-04.md) | HANG | fixed | `TestReplay` and `TestSearch/null-copies` (test/keysearch) |
| [record3-01](bug-record3-01.md) | HANG | fixed | `TestManyVersionsOfOneKeyDrainOnASlowLink`, `TestWaitingVersionsShareOneOffer` and `TestWaitingVersionsShipOnceThePeerHasAHigherOne` (internal/replication) |
| [recovery-03](bug-recovery-03.md) | HANG | fixed | `TestMergeFindsAFreeNameForEachBucket` (internal/control) |
| [recovery-06](bug-recovery-06.md) | HANG | fixed | `TestWitnessThatIsCutOffFromThePrimaryGivesUpTheLeadership` (internal/control/coordinator) |
| [recovery-11](bug-recovery-11.md) | HANG | fixed | `TestDiskIsInServiceUnderOnePathOnly` (internal/pack/disk) |
| [recovery-12](bug-recovery-12.md) | HANG | fixed | `TestStoreWithoutPebbleMarkersIsDamaged` (internal/storage/writeback) |
| [storage-K01-crash](bug-storage-K01-crash.md) | HANG | fixed | `TestShardRecoversFromOneIntactCopyOfAnEntryWrittenDirectlyBeforeACrash` (internal/multiraft) |
| [tools-02](bug-tools-02.md) | HANG | fixed | `TestNodeRemovalKeepsThreeFailureDomainsWithAPackDisk` (test/simulation) |
| [units-01](bug-units-01.md) | HANG | fixed | `TestWaitingVersionsLeaveSlotsForOtherKeys` (internal/replication) |
| [units-06](bug-units-06.md) | HANG | fixed | `TestSelfCopyThatKeepsBeingReplacedShipsDuringADrain` (internal/replication); `TestPullEndsTheRefusalsOfItsKey` (test/simulation) |
| [votes7-01](bug-votes7-01.md) | HANG | fixed | `TestStatusNamesTheForcedFailoverIfTheWitnessStoppedTogetherWithACluster` and that seed (test/simulation) |
| [connectors-03](bug-connectors-03.md) | PROMISE | fixed | `TestUploadHasTheEventsOfTheEditsThatItIncludes` (internal/feed/notify) |
| [K-12](bug-K-12.md) | PROMISE | fixed | `TestRemovalUncoversNoVersionBeneathAMissingUpload`, `TestRemovalProceedsUnlessItUncoversAnOutdatedVersion` (test/keysearch) |
| [access11-01](bug-access11-01.md) | PROMISE | fixed | `TestPurgeEndsTheRefusalOfRemovals` (internal/shard) |
| [access11-02](bug-access11-02.md) | PROMISE | fixed | `TestWrittenOffCeilingIsErasedWithItsContent` (internal/shard) |
| [backlog-03](bug-backlog-03.md) | PROMISE | fixed | `TestFirstEntryOfAKeyFollowsTheEarlyResultOfItsSecond` (internal/shard) |
| [connectors-12](bug-connectors-12.md) | PROMISE | fixed | `TestUploadersGrantIsKeptOrReported` (internal/importer) |
| [feed11-01](bug-feed11-01.md) | PROMISE | fixed | `TestUploadHasTheEventsOfTheEditsThatItIncludes` (internal/feed/notify) |
| [feed11-05](bug-feed11-05.md) | PROMISE | fixed | `TestRestartedPrimaryRecordsItsDeliveryPositionsInTheStandby` (test/scenario) |
| [hotkeys11-02](bug-hotkeys11-02.md) | PROMISE | fixed | `TestKeyWithTooManyEditsRefusesAGrantOnAnUndrainedVersion` (internal/shard) |
| [ledger-02](bug-ledger-02.md) | PROMISE | fixed | `TestWriteThatWaitsForBothClustersIsAnsweredWithinItsEpoch` (test/simulation) |
| [quorum-03](bug-quorum-03.md) | PROMISE | fixed | `TestEveryGatewayServesDespiteAFailedLinkInItsCluster` (test/simulation) |
| [backups11-01](bug-backups11-01.md) | PROMISE | fixed | `TestClusterOnBackupsCanBeForcedAfterItReachedTheControlGroup` (test/simulation), `TestAcceptedRestoredQuorumResumesOnlyIfItReachesItsWatermark` (internal/multiraft) |
| [quorum11-01](bug-quorum11-01.md) | PROMISE | fixed | `TestFlappingLinkStopsMovingTheLeadership` (test/simulation) |
| [quorum11-02](bug-quorum11-02.md) | PROMISE | fixed | `TestLinksThatFailInTurnStopMovingTheLeadership` (test/simulation) |
| [tenants-06](bug-tenants-06.md) | PROMISE | fixed | `TestProtocol/LinksKeepTheirDurability` (test/protocol) |
| [failback9-05](bug-failback9-05.md) | PROMISE | fixed | `TestRemovalUncoversNoVersionBeneathAnUnshippedMarker` (test/keysearch) |
| [failback9-03](bug-failback9-03.md) | PROMISE | fixed | `TestGrantOnANullVersionWaitsForTheBodyOfItsReplacement` (test/keysearch) |
| [access8-02](bug-access8-02.md) | PROMISE | fixed | `TestStrictTagEditStillDeniesWhileItsTargetLacksItsBody` (test/keysearch) |
| [fix16-02-late](bug-fix16-02-late.md) | PROMISE | fixed | `TestUploadLimitStartsBeforeASmallLogDiskIsFull` (test/simulation) |
| [hist-08](bug-hist-08.md) | PROMISE | fixed | `TestEditsOfAVersionedKeyShareTheirBacklogEntries` (test/simulation), `TestWaitingKeyEditsAreBoundedInBothClusters` (internal/shard), `TestDeferredEntryOfARedundantEditAwaitsItsSuccessor` (internal/replication) |
| [ci-21](bug-ci-21.md) | PROMISE | fixed | `TestSeededFaults` (test/simulation), with `go tool replay -repeat` |
| [open10-06](bug-open10-06.md) | PROMISE | fixed | `TestFinalVersionsOfEveryKeyAreListedThroughAllNodes` (internal/tools/workload), `TestSecondFailureNeedsTwoPartlyDrainedBacklogs` (internal/tools/bench) |
| [open10-04](bug-open10-04.md) | PROMISE | fixed | `TestFullDiskDuringARotationIsNoErrorOfTheMasterKey` (internal/maintenance/encryption) |
| [promises-03](bug-promises-03.md) | PROMISE | fixed | `TestDiskReplacementCanBeRepeatedAfterAFailure` (test/storage) |
| [ci-20](bug-ci-20.md) | PROMISE | fixed | `TestFlushStoresATreeThatIsRenamedMeanwhileUnderItsNewID` (internal/storage/writeback) |
| [promises-02](bug-promises-02.md) | PROMISE | fixed | `TestMainGoroutineStaysOnTheThreadWithTheParentDeathSignal` (cmd/epochstore) |
| [features-01](bug-features-01.md) | PROMISE | fixed | `TestMovedDateIsReportedOnlyWithAnEdit` (internal/feed) |
| [operators-05](bug-operators-05.md) | PROMISE | fixed | `TestQuotaCountsOpenUploadsAndTheirParts` (test/operation) |
| [open10-03](bug-open10-03.md) | PROMISE | fixed | `TestSustainedOverloadOfTheOnlyUserIsRefusedQuickly` (internal/gateway) |
| [overload9-01](bug-overload9-01.md) | PROMISE | fixed | `TestSlowDisksAreNoOverloadAmongSeveralUsers`, `TestElectionDoesNotDelayOtherShardsAmongSeveralUsers`, `TestStallOfAllShardsRefusesNoRequest` (internal/gateway) |
| [overload9-02](bug-overload9-02.md) | PROMISE | fixed | `TestOverloadedNodeDoesNotQueueForTheProcessors`, `TestExcessListingsAreRefusedWithoutOtherRequests` (internal/gateway) |
| [import9-04](bug-import9-04.md) | PROMISE | fixed | `TestRequestsThatCannotImportTheirKey` (test/migration) |
| [import9-03](bug-import9-03.md) | PROMISE | fixed | `TestRequestsThatCannotImportTheirKey` (test/migration) |
| [ci-overtaken-delete](bug-ci-overtaken-delete.md) | PROMISE | fixed | `TestCorrectionsDoNotWaitForAnInterruptedRound` (internal/replication) |
| [crypto9-01](bug-crypto9-01.md) | PROMISE | fixed | `TestStartWithAWrongKeyChangesNoFile` (test/storage) |
| [failback9-02](bug-failback9-02.md) | PROMISE | fixed | `TestReplay` (test/keysearch) |
| [lock-03](bug-lock-03.md) | PROMISE | fixed | `TestLocksAcrossAFailback` (test/protocol), `TestLockSearch` (test/keysearch) |
| [lock-02](bug-lock-02.md) | PROMISE | fixed | `TestRemovalOfAVersionAwaitsNoSilentVoter` (test/simulation) |
| [slow9-01](bug-slow9-01.md) | PROMISE | fixed | `TestRejoiningSlowVoterDelaysAWriteOnlyForItsGracePeriod`, `TestAppendIsTrimmedOnlyIfItSpansTheCommitIndex` (internal/multiraft) |
| [operators-02](bug-operators-02.md) | PROMISE | fixed | `TestFailedBucketChangesAreAuditedUpToALimitForEachUser` (test/operation) |
| [ci-purged-grants](bug-ci-purged-grants.md) | PROMISE | fixed | `TestPurgesAndUploadsAcrossEpochs` (test/simulation) |
| [undo8-02](bug-undo8-02.md) | PROMISE | fixed | `TestRestoreKeepsHeldCopyWhosePackIsUnreachable` (test/simulation) |
| [feed8-03](bug-feed8-03.md) | PROMISE | fixed | `TestForwardedRequestForChangesReturnsOnlyShippedEvents` (test/simulation) |
| [feed8-01](bug-feed8-01.md) | PROMISE | fixed | `TestStandbyThatMissedARuleLosesNoEventSilently`, `TestOldPrimaryReportsAChangeThatDrainedAfterARule` (test/scenario) |
| [ci-large-catalog](bug-ci-large-catalog.md) | PROMISE | fixed | `TestLargeCatalogDoesNotStopObjectWrites` (test/operation) |
| [drain8-01](bug-drain8-01.md) | PROMISE | fixed | `TestBodiesOfAbandonedPacksShipInOrder` (internal/replication) |
| [storage8-01](bug-storage8-01.md) | PROMISE | fixed | `TestLeaderWithOnlyUnfinishedJobsYieldsToAFasterReplica` (internal/replication/builder) |
| [restore8-01](bug-restore8-01.md) | PROMISE | fixed | `TestRestoreAfterFailoverReleasesOnlyHeldCopiesWithoutBodies` (test/simulation) |
| [21.9](bug-21.9.md) | PROMISE | fixed | `TestCompactSparesSteadyDownloadOfReplacedObject` (test/simulation) |
| [C-3-new-bucket](bug-C-3-new-bucket.md) | PROMISE | fixed | `TestBucketCreatedDuringAnOutageExpiresAndCanBeDeleted` (test/simulation) |
| [apps-01](bug-apps-01.md) | PROMISE | fixed | `TestLargeHeldWriteIsDelivered` (internal/deploy), `TestHeldWriteNeedsAnOpenConnection` (test/simulation) |
| [apps-03](bug-apps-03.md) | PROMISE | fixed | `TestReadThatBeganWithALeaseIsRelayed` (internal/deploy), `TestStandbyRefusesAReadForThePrimaryOnly` (test/simulation) |
| [ci-1](bug-ci-1.md) | PROMISE | fixed | `TestTransfersOfMixedSizesFillALinkWithAShortQueue` (internal/scheduler) |
| [ci-10](bug-ci-10.md) | PROMISE | fixed | `TestCommandsFollowAFailoverAndItsDrain` (test/monitoring) |
| [ci-11](bug-ci-11.md) | PROMISE | fixed | `TestAutomaticFailover`, `TestRepairLeavesNearlyFullDisksWritable` (test/operation), `TestCutLinkLooksTheSameFromEverySite` (test/monitoring) |
| [ci-12](bug-ci-12.md) | PROMISE | fixed | `TestOutageWithSecondFailoverDuringTheDrain` (test/interop), `TestOldAndEmptyDisksFailNoRequestToOtherNodes` (test/scenario) |
| [ci-13](bug-ci-13.md) | PROMISE | fixed | `TestAbsentControlVoterReturnsAfterTwoStoppedGracefully` (internal/multiraft) |
| [ci-14](bug-ci-14.md) | PROMISE | fixed | `TestSimulatedDisastersCatchDefects` (test/defects) |
| [ci-16](bug-ci-16.md) | PROMISE | fixed | `TestRepeatedWriteReportsTheEpochOfItsLastAttempt`, `TestRefusedWriteReportsTheClusterThatItRead` (test/simulation) |
| [ci-17](bug-ci-17.md) | PROMISE | fixed | `TestSeededFaults` (test/simulation) |
| [ci-2](bug-ci-2.md) | PROMISE | fixed | `TestConcurrentCallersGetNoExpiredSpaceSample` (internal/storage/segmentlog) |
| [ci-3](bug-ci-3.md) | PROMISE | fixed | none; `.ci/run` prints the summary |
| [ci-4](bug-ci-4.md) | PROMISE | fixed | `TestCheckScriptedHistories` (internal/tools/history) |
| [ci-5](bug-ci-5.md) | PROMISE | fixed | `TestOutageNeitherLosesNorPublishesObjects` (test/interop) |
| [ci-6](bug-ci-6.md) | PROMISE | fixed | `TestLongSendQueueAllocatesLittleMoreThanItsFrames` (internal/network/transport), `TestGarbageLimitFallsOnlyForLargeHeapOfBodies` (cmd/epochstore) |
| [ci-7](bug-ci-7.md) | PROMISE | fixed | `TestSimulationCatchesDefectsOfVersioning` (test/defects) |
| [ci-8](bug-ci-8.md) | PROMISE | fixed | `TestDrainReportShowsAnEpochThatTheWinningGroupNeverKnew` (test/simulation) |
| [ci-9](bug-ci-9.md) | PROMISE | fixed | `TestSimulationCatchesGrantThatReachesNoncurrentVersions` (test/defects) |
| [client2-01](bug-client2-01.md) | PROMISE | fixed | `TestRefusedChunkedWriteIsRepeatedIfItsBodyArrivedLate` (internal/deploy) |
| [client3-02](bug-client3-02.md) | PROMISE | fixed | `TestSlowDownloadThroughAProxyContinues` (internal/s3), `TestStalledCopyFreesItsReadAheadAndResumes` (internal/gateway) |
| [client3-03](bug-client3-03.md) | PROMISE | fixed | `TestMetadataNameBeyondTheLoadBalancersLimitIsOmitted` (test/simulation) |
| [client4-02](bug-client4-02.md) | PROMISE | fixed | `TestReplacedProcessKeepsHoldingRequests` (internal/deploy) |
| [client4-03](bug-client4-03.md) | PROMISE | fixed | `TestRefusalAfterContinueAsksForNoRepetition` (test/simulation), `TestCopyRefusedAfterAnInterimResponseAsksForNoRepetition` (internal/s3) |
| [client4-05](bug-client4-05.md) | PROMISE | fixed | `TestRequestToNodeWithSlowHandshakesContinues` (internal/deploy) |
| [clients-04](bug-clients-04.md) | PROMISE | fixed | `TestSmallBodyOfUnknownSizeNeedsNoLargeBuffer` (internal/gateway) |
| [clients-05](bug-clients-05.md) | PROMISE | fixed | `TestProtocol/SelfCopyAcceptsEchoedHeaders` (test/protocol) |
| [clients-06](bug-clients-06.md) | PROMISE | fixed | `TestLongCopyOutlastsTheReadTimeoutOfItsClient`, `TestAbandonedCopyIsNotCommitted` (internal/s3), `TestEndpointForwardsInterimResponsesOfACopy` (internal/tools/devcluster) |
| [clients-07](bug-clients-07.md) | PROMISE | fixed | `TestWriteIsHeldAfterItFindsEveryNodeDead` (internal/deploy) |
| [compact-undrained](bug-compact-undrained.md) | PROMISE | fixed | `TestCompactRunsWhileAgesAreSuspended` (test/simulation) |
| [console](bug-console.md) | PROMISE | fixed | `TestDiagnosis` (internal/admin), `TestResumedTransferDoesNotRaiseTheRate` (internal/replication), `TestLookupShowsTheSupersededChangeOfAnOlderVersion` (test/simulation), `TestDrainShowsItsProblemsAndWhatItSuperseded` (test/monitoring) |
| [contradictions](bug-contradictions.md) | PROMISE | fixed | none; the text was corrected |
| [dev-disks](bug-dev-disks.md) | PROMISE | fixed | `TestDevClusterStartsWithFormattedPackDisks` (test/scenario) |
| [earlier-03](bug-earlier-03.md) | PROMISE | fixed | `TestDrainReportWaitsForAStalledShard`, `TestRestoreWaitsForAStalledShard` (test/simulation) |
| [fix12-03](bug-fix12-03.md) | PROMISE | fixed | `TestNodeWithoutSpaceForItsConfigurationCountsAsDown/upload` (test/simulation) |
| [fix15-02](bug-fix15-02.md) | PROMISE | fixed | `TestACLEditsOfAnUnsettledKeyKeepRecordSize` (internal/shard); `TestAlternatingBoundAndGranteeEditsAreLimited` (test/simulation) |
| [fix16-02](bug-fix16-02.md) | PROMISE | fixed | `TestUploadLimitFollowsTheFullestReplica` (test/simulation) |
| [fix21-01](bug-fix21-01.md) | PROMISE | fixed | `TestVersionOfAnOutageValidatesAfterTheDrain` (test/simulation), `TestLatestDateOfAnEpochExcludesLaterEpochs` (internal/shard) |
| [fix21-03](bug-fix21-03.md) | PROMISE | fixed | `TestTagEditKeepsTheDateIfAFarDateMergesAfterASecondFailover` (internal/shard) |
| [fix22-02](bug-fix22-02.md) | PROMISE | fixed | `TestShutdownOfAWholeClusterFinishesTheUploadsOfEveryNode` (test/simulation) |
| [fix22-03](bug-fix22-03.md) | PROMISE | fixed | `TestRollbackWaitsForTheOtherHolderIfThePeerWasAbsent`, `TestRollbackAfterGracefulStopsWaitsForTheOtherHolder`, `TestWatermarkExposesTheBackupOfAGracefullyStoppedReplica` (internal/multiraft) |
| [fix24-01](bug-fix24-01.md) | PROMISE | fixed | `TestDistantNodeIsDownAfterOneRefusedCheck` (internal/deploy) |
| [fix24-02](bug-fix24-02.md) | PROMISE | fixed | `TestShutdownKeepsIdleConnectionsForADistantLoadBalancer` (test/simulation) |
| [fix25-01](bug-fix25-01.md) | PROMISE | fixed | `TestTagEditKeepsTheDateIfAFinalConflictMergesAfterASecondFailover` (internal/shard) |
| [fix26-01](bug-fix26-01.md) | PROMISE | fixed | `TestStaggeredShutdownFinishesTheUploadsOfTheLastNode` (test/simulation) |
| [fix33-02](bug-fix33-02.md) | PROMISE | fixed | `TestRefusedWriteReportsTheClusterThatItRead`, `TestRefusalOfABodyReportsTheCurrentEpoch` (test/simulation) |
| [fix37-02](bug-fix37-02.md) | PROMISE | fixed | `TestSelfCopyOfANoncurrentNullVersionFailsOnlyIfItsPullReplacesIt` (test/simulation) |
| [fix4-03](bug-fix4-03.md) | PROMISE | fixed | `TestStatusTellsTheFirstHistoryFromTheSecond` (test/simulation) |
| [fix5-02](bug-fix5-02.md) | PROMISE | fixed | `TestPendingOffersDecideConditionsOnlyAfterAPull` (internal/shard) |
| [fix6-04](bug-fix6-04.md) | PROMISE | fixed | `TestTagEditKeepsTheDateAfterAFastClockWasCorrected`, `TestCollectionDoesNotWaitForTheDateOfACorrectedClock`, `TestCollectionDoesNotWaitForAnUploadThatFollowsACollectedDate` (internal/shard) |
| [fix7-02](bug-fix7-02.md) | PROMISE | fixed | `TestVerifyIgnoresTheDisksOfARunningSpare` (test/simulation) |
| [fix9-03](bug-fix9-03.md) | PROMISE | fixed | `TestReplay` and `TestSearch/copy-grantees` (test/keysearch) |
| [guards-05](bug-guards-05.md) | PROMISE | fixed | `TestPermissionChangeFencesNodesThatLackIt` (internal/control/coordinator) |
| [headers](bug-headers.md) | PROMISE | fixed | `TestForwardedWritesReportTheirLeaseAndVersion` (test/simulation) |
| [hidden-pack-problems](bug-hidden-pack-problems.md) | PROMISE | fixed | `TestUnavailableShardHidesNoPackProblemOfAnother` (internal/admin) |
| [hist-05](bug-hist-05.md) | PROMISE | fixed | `TestRemovalOfManyVersionsOvertakesQueuedBodies` (internal/replication) |
| [histories-alert](bug-histories-alert.md) | PROMISE | fixed | `TestMetricsReportAnotherHistoryWhileItsNodesRun` (test/simulation) |
| [lead4-blocked-write](bug-lead4-blocked-write.md) | PROMISE | fixed | `TestSyncStateShowsABlockedOperationButNoWaitForSpace` (internal/storage/segmentlog) |
| [lead4-compact-full](bug-lead4-compact-full.md) | PROMISE | fixed | `TestCompactErasesWhileThePackDisksAreFull`, `TestCompactWaitsForSpaceToRewriteAPack` (test/simulation) |
| [lead4-delete-conditions](bug-lead4-delete-conditions.md) | PROMISE | fixed | `TestProtocol/NoConditionIsIgnored` (test/protocol) |
| [lifecycle-04](bug-lifecycle-04.md) | PROMISE | fixed | `TestAccessLogHasEveryRequestWithTheBytesSent` (test/simulation) |
| [moved-disk](bug-moved-disk.md) | PROMISE | fixed | `TestPreviousDirectoryOfAMovedDiskIsNotReportedAsLost` (test/simulation) |
| [operator-03](bug-operator-03.md) | PROMISE | fixed | `TestRepeatedRebuildReportsOnlyACopyThatServes` (test/operation) |
| [operator-06](bug-operator-06.md) | PROMISE | fixed | `TestWipedNodeWaitsForItsLateMount` (test/simulation) |
| [presigned-whitespace](bug-presigned-whitespace.md) | PROMISE | fixed | `TestPresignedMetadataMayHaveSurroundingWhitespace` (internal/s3/auth) |
| [record-28](bug-record-28.md) | PROMISE | fixed | `TestDataOfFirstReleaseOpensInPlace` (test/upgrade) |
| [record5-02](bug-record5-02.md) | PROMISE | fixed | `TestInterruptedSwitchoverSaysThatThePrimaryMayHaveChanged` (internal/control/coordinator) |
| [record6-01](bug-record6-01.md) | PROMISE | fixed | `TestLateBucketChangeDoesNotClaimAnEndedLease` (test/simulation) |
| [recovery-10](bug-recovery-10.md) | PROMISE | fixed | `TestLostBodiesDoNotStallThePackingOfOthers` (test/simulation) |
| [recovery-backlog](bug-recovery-backlog.md) | PROMISE | fixed | `TestControlRecoveryKeepsTheBacklogThatBlocksAFailover` (test/simulation) |
| [repair-headroom](bug-repair-headroom.md) | PROMISE | fixed | `TestHeadroomIsASmallerShareOfALargeDisk` (internal/pack/disk) |
| [s3-05](bug-s3-05.md) | PROMISE | fixed | `TestProtocol/GranteeOwnsItsUploads` (test/protocol) |
| [sdk-01](bug-sdk-01.md) | PROMISE | fixed | `TestRefusalWithoutALeaseOutlastsTwoHealthChecks` (test/simulation), `TestRefusedWriteIsRepeatedIfItsBodyArrivedLate` (internal/deploy) |
| [sdk-02](bug-sdk-02.md) | PROMISE | fixed | `TestHoldServerDeliversUploadsOfAnySize` (internal/deploy) |
| [sdk-04](bug-sdk-04.md) | PROMISE | fixed | none: only CHANGELOG.md changed |
| [search2-01](bug-search2-01.md) | PROMISE | fixed | `TestEditBoundToReplacedContentDoesNotAffectEditOfGrantee` (internal/object), `TestReplay` and `TestSearch/bound-grantees` (test/keysearch) |
| [storage-01](bug-storage-01.md) | PROMISE | fixed | `TestRepairLeavesATenthOfEachDiskToUploads` (internal/pack/packstore) |
| [storage-02](bug-storage-02.md) | PROMISE | fixed | `TestOldCopyOfADiskAcceptsFragments` (internal/pack/disk) |
| [storage-03](bug-storage-03.md) | PROMISE | fixed | `TestDiskFailsWhileAnyOperationIsBlocked` (internal/pack/disk) |
| [storage-08](bug-storage-08.md) | PROMISE | fixed | `TestFragmentThatCannotBeOpenedIsDamagedAndCanBeDeleted` (internal/pack/disk) |
| [storage-10](bug-storage-10.md) | PROMISE | fixed | `TestWipedNodeWaitsForItsLateMount` (test/simulation) |
| [suppressed-scrape-alert](bug-suppressed-scrape-alert.md) | PROMISE | fixed | `TestNoProblemSuppressesTheScrapeAlert` (internal/admin/problem) |
| [tools-03](bug-tools-03.md) | PROMISE | fixed | `TestOldMountPointOfAMovedDiskIsNotFormatted` (test/simulation) |
| [units-04](bug-units-04.md) | PROMISE | fixed | `TestPendingOffersDecideConditionsOnlyAfterAPull` (internal/shard) |

### Reported, without an entry

These are open, and have no test yet. The [known issues](../docs/known-issues.md#open-bugs-without-a-test) describe them.

| Class | IDs |
|---|---|
| WRONG | K-26 |
| CRASH | K-29 |
| HANG | K-30, K-31, K-33, K-34, K-35, K-36, connectors-08, outside-04, outside-05 |
| PROMISE | outside-08, outside-09, review-6, K-17, K-46, tenants-01, tenants-04, console-6, console-7 |

Not examined again: K-41, K-42, K-43 and K-44 (latency), review-7, and features-01.
