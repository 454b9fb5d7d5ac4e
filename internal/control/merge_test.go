package control

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/lifecycle"
	"github.com/epochstore/epochstore/internal/bucket/notification"
	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// fieldClasses says what becomes of each field of a type when a replaced control group merges into a new one.
type fieldClasses struct {
	merged []string // A change in the replaced group alone is taken as it is.
	// combined fields get a value that derives from both groups. Other tests cover them.
	combined []string
	kept     []string // Constant, or the new group's value holds.
	reset    []string // The new group derives the value anew.
}

var mergeClasses = map[reflect.Type]fieldClasses{
	reflect.TypeFor[MachineState](): {combined: []string{"Configuration", "Watermarks"}, reset: []string{"seedAttemptID", "backlogs"}},
	reflect.TypeFor[Configuration](): {
		merged:   []string{"ClusterVersion", "HasServed", "IsEncrypted", "Nodes", "Leaving", "Retired", "Disks", "ChangeRevisions", "Settings", "NotificationTargets"},
		combined: []string{"Catalog", "Clusters", "Epochs", "ForcedConflicts", "RevivedBuckets", "MergedRevisions", "MergedCatalogRevisions", "RevocationRevision", "EncryptionKeyID", "CertificateRevocations", "AuditCounts", "OperatorCertificates", "Imports", "ImportRevision"},
		kept: []string{"FormatVersion", "Revision", "TermStarts", "TopologyRevision", "CatalogRevision", "Epoch", "Pending", "Forwarding", "SkipsEpochs",
			"DrainedThrough", "BacklogSummaries", "ShardCount", "Forks", "RecoveredBuckets", "RecentDeletions", "SecretsKeyID", "HistoryID", "HistoryStartedAt", "ChangedAt"},
		reset: []string{"Voters", "IsWitnessWeighted", "InitialVoters", "DepartingVoters", "SeedWatermarks", "SeedBacklogs", "AwaitedNodes", "TransferredNodes", "SupersededWitnesses"},
	},
	reflect.TypeFor[Cluster](): {
		merged:   []string{"Incarnation", "Rebuilding", "Placement", "InitialPlacement", "Departing", "Repairing", "Restores", "UnfencedDeletions"},
		combined: []string{"ForcedIncarnation", "CopyCounts", "AreCopiesCounted", "LostResults", "HoldPositions", "LostHoldEpoch"},
		kept:     []string{"BodyWriteOffs", "Reconciling", "HoldsRecordedAt"},
		reset:    []string{"Health"},
	},
	reflect.TypeFor[Settings]():    {merged: []string{"AutomaticFailover", "RepairDelay", "MinDrainRate", "MaxFailoverLag", "Retention", "ErasureDeadline", "DefaultConsistency", "StaleCacheLifetime"}},
	reflect.TypeFor[EpochRecord](): {combined: []string{"WrittenOffShards"}, kept: []string{"Epoch", "Reason", "State", "ActivatedAt", "DrainedAt", "AbandonedAt", "LatestDate"}},
	reflect.TypeFor[Bucket](): {
		merged: []string{"Grants", "CORS", "Versioning", "VersioningRevision", "Policy", "PublicAccessBlock", "Ownership", "Lifecycle", "LifecycleRevision", "IsStrict", "FeedID", "Notifications", "Durability", "ObjectLock", "DefaultRetention", "Quota", "Encryption", "Tags", "HasVaryingTransitionSize", "Revisions"},
		kept:   []string{"ID", "Name", "PredecessorDate", "CreationEpoch", "Owner", "CreatedAt"},
		reset:  []string{"Deleting", "DeletionRevision", "QuotaUsage"},
	},
	reflect.TypeFor[User]():      {kept: []string{"ID", "Name", "CreatedAt"}, merged: []string{"IsSuspended", "IsBucketCreationDenied", "Revisions"}},
	reflect.TypeFor[AccessKey](): {kept: []string{"ID", "Secret", "Ciphertext", "EncryptionKeyID", "User", "CreatedAt"}},
}

func TestEveryFieldOfTheControlStateHasAMergeClass(t *testing.T) {
	for structType, classes := range mergeClasses {
		var names []string
		for field := range structType.Fields() {
			names = append(names, field.Name)
		}
		classified := slices.Concat(classes.merged, classes.combined, classes.kept, classes.reset)
		slices.Sort(names)
		if slices.Sort(classified); !slices.Equal(names, classified) {
			t.Errorf("%v has the fields %v, but mergeClasses has %v: decide what a forced failover does with each", structType, names, classified)
		}
	}
}

func (s *testState) moveFirstReplica(shard topology.ShardID, target topology.NodeID) {
	replicas := slices.Concat([]topology.NodeID{target}, s.GetReplicas(a, shard)[1:])
	s.applyCommands(SetReplicas{Revision: s.Revision, Cluster: a, Move: placement.Move{Shard: shard, Replicas: replicas}, IsRepair: true})
}

// changeEveryMergedField changes cluster a, the bucket "photos" and the rest of the Configuration.
func (s *testState) changeEveryMergedField() {
	photos, nodes := s.GetBucket("photos").GetReference(), newNodes(a, 3, 5)
	public := require.Value(policy.Parse(`{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/*"}}`, "photos", nil))
	deleted := s.createBucket("deleted").GetReference()
	s.applyCommands(RaiseClusterVersion{Revision: s.Revision, Version: release.VersionSettledKeys}, RecordServing{},
		ChangeSettings{new(false), new(time.Hour), new(5000), new(time.Hour), new(time.Hour), new(time.Hour), new(ConsistencyStrict), new(time.Hour)},
		SetNotificationTarget{Name: "hook", Target: &NotificationTarget{WebhookURL: "http://localhost/events"}},
		SetBucketNotifications{Bucket: photos, Rules: notification.Rules{{Target: "hook"}}},
		SetBucketQuota{Bucket: photos, Bytes: new(int64(1))}, SetBucketDurability{Bucket: photos, Durability: DurabilityBothClusters},
		SetBucketConsistency{Bucket: photos, Consistency: ConsistencyStrict}, SetBucketFeed{Bucket: photos, IsEnabled: true},
		SetBucketGrants{Bucket: photos, Grants: []object.Grant{{Grantee: "ann"}}}, SetBucketCORS{Bucket: photos, Rules: []CORSRule{{ID: "rule"}}},
		SetBucketVersioning{Bucket: photos, Status: VersioningEnabled}, SetBucketPolicy{Bucket: photos, Policy: public},
		SetPublicAccessBlock{Bucket: photos, Block: PublicAccessBlock{IsConfigured: true}}, SetObjectOwnership{Bucket: photos, Ownership: ObjectWriter},
		SetBucketObjectLock{Bucket: photos, State: ObjectLockEnabling},
		SetBucketObjectLock{Bucket: photos, State: ObjectLockEnabled, Epoch: s.Epoch, DefaultRetention: RetentionRule{Mode: object.RetentionGovernance, Days: 1}},
		SetBucketTags{Bucket: photos, Tags: []object.Pair{{Name: "team"}}},
		SetBucketEncryption{Bucket: photos, Encryption: BucketEncryption{BlocksCustomerKeys: true, HasBucketKey: true}},
		SetBucketLifecycle{Bucket: photos, Rules: lifecycle.Rules{{IsEnabled: true, Days: 1}}, HasVaryingTransitionSize: true})
	s.applyCommands(RecordEncryption{Revision: s.Revision})
	s.failOver(b)
	s.applyCommands(RebuildCluster{Cluster: a, Incarnation: 1, Nodes: nodes[:3], WriteOff: true}, BeginBucketDeletion{Bucket: deleted},
		ChangeNodes{Add: nodes[3:], Remove: []topology.NodeID{nodes[0].ID}}, RegisterDisks{Disks: []Disk{{ID: topology.NewDiskID(nodes[1].ID, 1), Directory: "/disk"}}})
	s.applyCommands(DeleteBucket{Bucket: deleted, DeletionRevision: s.GetBucket("deleted").DeletionRevision, Unfenced: a},
		RestoreShards{Cluster: a, WriteOff: true, Plans: []RestorePlan{{Shard: 1, Incarnation: 2, Replicas: s.GetReplicas(a, 1), Seed: multiraft.Seed{Node: nodes[1].ID}}}})
	s.moveFirstReplica(0, nodes[3].ID)
}

func TestMergeTakesEveryMergedField(t *testing.T) {
	replaced := newTestState(t)
	replaced.ClusterVersion = release.MinClusterVersion
	replaced.createBucket("photos")
	s := replaced.forkGroup(b)
	forked := s.Configuration
	replaced.changeEveryMergedField()
	s.recoverChanges(replaced.Configuration)

	listParts := func(c *Configuration) []any { return []any{c, c.Clusters[a], &c.Settings, c.GetBucket("photos")} }
	for index, part := range listParts(forked) {
		for _, name := range mergeClasses[reflect.TypeOf(part).Elem()].merged {
			encodeField := func(c *Configuration) string {
				return string(require.Value(json.Marshal(reflect.ValueOf(listParts(c)[index]).Elem().FieldByName(name).Interface())))
			}
			if expected := encodeField(replaced.Configuration); expected == encodeField(forked) {
				t.Errorf("changeEveryMergedField leaves %T.%s unchanged", part, name)
			} else if actual := encodeField(s.Configuration); actual != expected {
				t.Errorf("%T.%s is %s, expected %s", part, name, actual, expected)
			}
		}
	}
}

func TestMergeKeepsTheLatestChangeOfEachRegisterInAnyOrderOfNodes(t *testing.T) {
	replaced, added := newTestState(t), newNodes(a, 3, 2)
	oldWitness, witnesses := replaced.ListNodeIDs(topology.Witness), newNodes(topology.Witness, 1, 2)
	shared := *replaced
	replaced.applyCommands(ChangeNodes{Add: added}, ChangeSettings{Retention: new(time.Hour), RepairDelay: new(time.Hour)})
	replaced.moveFirstReplica(0, added[0].ID)
	lagging := replaced.Configuration
	replaced.moveFirstReplica(0, added[1].ID)
	replaced.applyCommands(ChangeSettings{Retention: new(2 * time.Hour)}, ChangeNodes{Add: witnesses[:1], Remove: oldWitness},
		RestoreShards{Cluster: a, WriteOff: true, Plans: []RestorePlan{{Shard: 1, Incarnation: 1, Replicas: replaced.GetReplicas(a, 1), Seed: multiraft.Seed{Node: added[0].ID}}}})
	for _, order := range [][]*Configuration{{lagging, replaced.Configuration}, {replaced.Configuration, lagging}} {
		s := &testState{require.Value(shared.ForceFailover(b, shared.ListNodes(b))), t}
		s.applyCommands(ActivateEpoch{Epoch: s.Pending.Epoch}, ChangeSettings{RepairDelay: new(DefaultRepairDelay)}, ChangeNodes{Add: witnesses[1:], Remove: oldWitness})
		for _, known := range order {
			s.applyCommands(MergeConfiguration{Replaced: known})
		}
		if !reflect.DeepEqual(s.Clusters[a], replaced.Clusters[a]) {
			t.Errorf("cluster a is %+v, expected %+v", s.Clusters[a], replaced.Clusters[a])
		}
		if s.Settings.Retention != 2*time.Hour || s.Settings.RepairDelay != DefaultRepairDelay {
			t.Errorf("the settings are %+v, expected the replaced group's last retention and the new group's repair delay", s.Settings)
		}
		if staying := s.ListStayingNodes(topology.Witness); !slices.Equal(staying, witnesses[1:]) {
			t.Errorf("the witnesses are %v, expected %v", staying, witnesses[1:])
		}
		s.applyCommands(RecordShipped{Cluster: a, Through: s.Epoch})
		s.expectEpochs(EpochAbandoned, 1)
	}
}

func TestMergeAwaitsTheSuccessorOfTheWitness(t *testing.T) {
	for _, contributors := range [][]topology.Site{{b}, {b, topology.Witness}} {
		replaced, successor := newTestState(t), newNodes(topology.Witness, 1, 1)
		s := &testState{require.Value(replaced.ForceFailover(b, replaced.ListNodes(b))), t}
		s.UpdateAwaitedNodes(s.ListNodeIDs(contributors...))
		replaced.applyCommands(ChangeNodes{Add: successor, Remove: replaced.ListNodeIDs(topology.Witness)})
		s.applyCommands(ActivateEpoch{Epoch: s.Pending.Epoch}, MergeConfiguration{Replaced: replaced.Configuration})
		if awaited := s.ListAwaitedNodes(a); !slices.Contains(awaited, successor[0].ID) {
			t.Errorf("with watermarks from %v, cluster a awaits the nodes %v, expected %s among them", contributors, awaited, successor[0].ID)
		}
	}
}

// forceWithUnknownWitness returns a forced group that awaits possibleMembers, and the state of the replaced group, which alone has added witness1.
func forceWithUnknownWitness(t *testing.T, possibleMembers ...topology.NodeID) (forced, replaced *testState) {
	replaced = newTestState(t)
	forced = &testState{require.Value(replaced.ForceFailover(b, replaced.ListNodes(b))), t}
	forced.UpdateAwaitedNodes(forced.ListNodeIDs(b, topology.Witness), possibleMembers...)
	forced.applyCommands(ActivateEpoch{Epoch: forced.Pending.Epoch})
	replaced.applyCommands(ChangeNodes{Add: newNodes(topology.Witness, 1, 1), Remove: replaced.ListNodeIDs(topology.Witness)})
	return forced, replaced
}

func TestSupersededWitnessIsRetiredOnlyAfterItsTransferOrRemoval(t *testing.T) {
	unknown := topology.NewNodeID(topology.Witness, 1)
	for _, release := range []Command{RecordWatermarkTransfer{Node: unknown, Generation: 1}, ChangeNodes{Remove: []topology.NodeID{unknown}}} {
		s, replaced := forceWithUnknownWitness(t)
		merge := MergeConfiguration{Replaced: replaced.Configuration}
		s.applyCommands(ChangeNodes{Add: newNodes(topology.Witness, 2, 1), Remove: s.ListNodeIDs(topology.Witness)}, merge, merge)
		if awaited := s.ListAwaitedNodes(a); !slices.Equal(awaited, []topology.NodeID{unknown}) {
			t.Fatalf("cluster a awaits the nodes %v, expected %s", awaited, unknown)
		}
		s.applyCommands(release, merge)
		if awaited := s.ListAwaitedNodes(a); len(awaited) > 0 || !s.IsRetired(unknown) {
			t.Errorf("after %T, the nodes %v are awaited and %v retired, expected %s to be retired", release, awaited, s.Retired, unknown)
		}
	}
}

func TestMergeDoesNotAwaitAWitnessThatHasTransferred(t *testing.T) {
	unknown := topology.NewNodeID(topology.Witness, 1)
	s, replaced := forceWithUnknownWitness(t, unknown)
	s.applyCommands(RecordWatermarkTransfer{Node: unknown, Generation: 1}, MergeConfiguration{Replaced: replaced.Configuration})
	if awaited := s.ListAwaitedNodes(a); len(awaited) > 0 || !s.IsMember(unknown) {
		t.Errorf("the nodes %v are awaited and the witnesses are %v, expected none and %s", awaited, s.ListNodeIDs(topology.Witness), unknown)
	}
}

func TestMergeKeepsANodeWhoseSuccessorWasRemoved(t *testing.T) {
	replaced := newTestState(t)
	nodes := replaced.ListNodes(b)
	successor := newNodes(b, len(nodes), 1)
	s := &testState{require.Value(replaced.ForceFailover(b, nodes)), t}
	s.UpdateAwaitedNodes(s.ListNodeIDs(b, topology.Witness), successor[0].ID)
	s.applyCommands(ActivateEpoch{Epoch: s.Pending.Epoch}, ChangeNodes{Remove: []topology.NodeID{successor[0].ID}})
	replaced.applyCommands(ChangeNodes{Add: successor, Remove: replaced.ListNodeIDs(b)[placement.ReplicaCount-1:]})
	s.applyCommands(MergeConfiguration{Replaced: replaced.Configuration})
	if err := placement.CheckDomains(s.ListStayingNodes(b)); err != nil || !s.IsRetired(successor[0].ID) {
		t.Errorf("the nodes %v are leaving and %v retired, and CheckDomains returned %v", s.Leaving, s.Retired, err)
	}
}

func TestMergeOfTwoRemovalsKeepsThreeFailureDomains(t *testing.T) {
	replaced, spare := newTestState(t), newNodes(a, 3, 1)
	replaced.applyCommands(ChangeNodes{Add: spare})
	shared := *replaced
	replaced.applyCommands(ChangeNodes{Remove: []topology.NodeID{spare[0].ID}})
	lagging := replaced.Configuration
	replaced.applyCommands(RetireNode{ID: spare[0].ID})
	for _, order := range [][]*Configuration{{replaced.Configuration}, {lagging, replaced.Configuration}, {replaced.Configuration, lagging}} {
		s := shared.forkGroup(b)
		s.applyCommands(ChangeNodes{Remove: s.ListNodeIDs(a)[:1]})
		for _, known := range order {
			s.applyCommands(MergeConfiguration{Replaced: known})
		}
		if err := placement.CheckDomains(s.ListStayingNodes(a)); err != nil || !s.IsRetired(spare[0].ID) {
			t.Errorf("the nodes %v are leaving and %v retired, and CheckDomains returned %v", s.Leaving, s.Retired, err)
		}
	}
}

func TestMergeOfTwoRemovalsKeepsThreeFailureDomainsWithPackDisks(t *testing.T) {
	for _, isEvacuated := range []bool{false, true} {
		replaced := newTestState(t)
		replaced.applyCommands(ChangeNodes{Add: newNodes(a, 3, 2)})
		nodes := replaced.ListNodeIDs(a)
		for _, id := range nodes {
			replaced.applyCommands(RegisterDisks{Disks: []Disk{{ID: topology.NewDiskID(id, 1), Directory: "/disk"}}})
		}
		replaced.applyCommands(RetireDisk{ID: topology.NewDiskID(nodes[4], 1)})
		s := replaced.forkGroup(b)
		s.applyCommands(ChangeNodes{Remove: nodes[:1]})
		replaced.applyCommands(ChangeNodes{Remove: nodes[1:2]})
		expected := nodes[:1]
		if isEvacuated { // Only the other node still has a disk to offer.
			replaced.applyCommands(FinishDiskEvacuation{ID: topology.NewDiskID(nodes[1], 1)})
			expected = nodes[1:2]
		}
		for range 2 {
			if s.applyCommands(MergeConfiguration{Replaced: replaced.Configuration}); !slices.Equal(s.Leaving, expected) {
				t.Errorf("isEvacuated=%t: the nodes %v are leaving, expected %v", isEvacuated, s.Leaving, expected)
			}
		}
	}
}

func TestMergeKeepsTheNotificationsOfBothGroups(t *testing.T) {
	replaced, target := newTestState(t), &NotificationTarget{WebhookURL: "http://localhost/events"}
	photos := replaced.createBucket("photos").GetReference()
	replaced.applyCommands(SetNotificationTarget{Name: "removed", Target: target})
	s := replaced.forkGroup(b)
	replaced.applyCommands(SetNotificationTarget{Name: "removed"}, SetNotificationTarget{Name: "lost", Target: target},
		SetBucketNotifications{Bucket: photos, Rules: notification.Rules{{Target: "lost"}}})
	s.applyCommands(SetNotificationTarget{Name: "new", Target: target}, SetBucketFeed{Bucket: photos})
	s.recoverChanges(replaced.Configuration)
	if targets, bucket := s.NotificationTargets, s.GetBucket("photos"); len(targets) != 2 || targets["removed"] != nil || len(bucket.Notifications) != 1 || bucket.FeedID == 0 {
		t.Errorf("the merge left the targets %v and the bucket %+v, expected lost and new, and a rule with its feed", targets, bucket)
	}
}
