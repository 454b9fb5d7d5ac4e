package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

const a, b = topology.ClusterA, topology.ClusterB

func newNodes(site topology.Site, firstIndex, count int) []topology.Node {
	nodes := make([]topology.Node, count)
	for index := range nodes {
		id := topology.NewNodeID(site, firstIndex+index)
		nodes[index] = topology.Node{ID: id, FailureDomain: id.String(), PeerAddress: id.String()}
	}
	return nodes
}

// testState applies commands as the log would carry them.
type testState struct {
	*Configuration
	t rapid.TB
}

func newTestState(t rapid.TB) *testState {
	nodes := slices.Concat(newNodes(a, 0, 3), newNodes(b, 0, 3), newNodes(topology.Witness, 0, 1))
	configuration, err := NewInitialConfiguration(InitialOptions{Nodes: nodes, ShardCount: 6, RootKey: AccessKey{ID: "key", Secret: "secret"}})
	if err != nil {
		t.Fatal(err)
	}
	return &testState{configuration, t}
}

func (s *testState) tryApply(command Command) error {
	request, err := NewSubmission("", command, time.Time{})
	if err != nil {
		s.t.Fatal(err)
	}
	decoded, err := request.decodeCommand()
	if err != nil {
		s.t.Fatal(err)
	}
	next, err := s.Apply(decoded, request.Time)
	if err == nil {
		s.Configuration = next
	}
	return err
}

func (s *testState) expectResult(command Command, expected error) {
	s.t.Helper()
	if err := s.tryApply(command); !errors.Is(err, expected) {
		s.t.Fatalf("%T%+v returned %v, expected %v", command, command, err, expected)
	}
}

func (s *testState) failOver(cluster topology.Site) {
	s.t.Helper()
	s.expectResult(BeginEpoch{Cluster: cluster, Reason: ReasonFailover}, nil)
	s.expectResult(ActivateEpoch{Epoch: s.Pending.Epoch}, nil)
}

func (s *testState) createBucket(name string) *Bucket {
	s.t.Helper()
	s.expectResult(CreateBucket{Name: name, Owner: s.FindUser(RootUserName).ID}, nil)
	return s.GetBucket(name)
}

func (s *testState) expectEpochs(state EpochState, expected ...object.Epoch) {
	s.t.Helper()
	if epochs := s.ListEpochs(state); !slices.Equal(epochs, expected) {
		s.t.Fatalf("%s epochs are %v, expected %v", state, epochs, expected)
	}
}

func TestEpochCommandsKeepInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newTestState(t)
		for range 30 {
			cluster := rapid.SampledFrom(topology.Clusters[:]).Draw(t, "cluster")
			epoch := s.Epoch + object.Epoch(rapid.IntRange(-1, 2).Draw(t, "offset"))
			previous := s.Configuration
			command := rapid.SampledFrom([]Command{
				BeginEpoch{Cluster: cluster, Reason: ReasonFailover},
				BeginEpoch{Cluster: cluster, Reason: ReasonSwitchover, ExpectedEpoch: epoch},
				ActivateEpoch{Epoch: epoch},
				AbortSwitchover{Epoch: epoch},
				RecordShipped{Cluster: cluster, Through: epoch},
			}).Draw(t, "command")
			_ = s.tryApply(command) // A refusal must keep the invariants too.

			_, isActivation := command.(ActivateEpoch)
			switch {
			case s.Epoch < previous.Epoch || s.DrainedThrough < previous.DrainedThrough:
				t.Fatal("an epoch number fell")
			case s.GetPrimary() != previous.GetPrimary() && (!isActivation || previous.Pending.Epoch != s.Epoch):
				t.Fatal("the primary changed without the activation of a pending epoch")
			case previous.Pending != nil && s.Pending == nil && s.Epoch < previous.Pending.Epoch:
				t.Fatal("an epoch that shards may have sealed is active again")
			case s.HasUndrainedEpoch() != (len(s.ListEpochs(EpochUndrained)) > 0):
				t.Fatalf("DrainedThrough %d contradicts %+v", s.DrainedThrough, s.Epochs)
			}
			s.expectEpochs(EpochActive, s.Epoch)
		}
	})
}

func TestEpochsDrainIndependently(t *testing.T) {
	s := newTestState(t)
	s.failOver(b)
	s.failOver(a)
	s.failOver(b)
	s.expectResult(RecordShipped{Cluster: b, Through: 3}, nil)
	s.expectEpochs(EpochUndrained, 1, 3)
	s.expectResult(RecordShipped{Cluster: a, Through: 2}, nil)
	s.expectEpochs(EpochUndrained, 3)
}

func TestBucketDeletionEndsWithItsEpoch(t *testing.T) {
	s := newTestState(t)
	bucket := s.createBucket("photos").GetReference()
	s.expectResult(BeginBucketDeletion{bucket}, nil)
	deletion := DeleteBucket{Bucket: bucket, DeletionRevision: s.GetBucket("photos").DeletionRevision}
	s.failOver(b)
	if s.CatalogRevision <= deletion.DeletionRevision {
		t.Fatal("the fence was not lifted")
	}
	s.expectResult(deletion, ErrConflict)
	s.expectResult(BeginBucketDeletion{bucket}, ErrUndrained)

	s.expectResult(RecordShipped{Cluster: a, Through: 1}, nil)
	s.expectResult(BeginBucketDeletion{bucket}, nil)
	s.expectResult(deletion, ErrConflict)
	s.expectResult(DeleteBucket{Bucket: bucket, DeletionRevision: s.GetBucket("photos").DeletionRevision}, nil)
	if s.createBucket("photos").ID == bucket.ID {
		t.Fatal("the re-created bucket has its predecessor's ID")
	}
	s.expectResult(SetBucketGrants{Bucket: bucket}, ErrNoSuchBucket)
}

func TestUnfencedDeletionsLastUntilTheLatestIsFenced(t *testing.T) {
	s := newTestState(t)
	older := s.createBucket("older")
	var revisions []uint64
	for range 2 {
		bucket := s.createBucket("photos").GetReference()
		s.expectResult(BeginBucketDeletion{bucket}, nil)
		revisions = append(revisions, s.CatalogRevision)
		s.expectResult(DeleteBucket{Bucket: bucket, DeletionRevision: s.CatalogRevision, Unfenced: b}, nil)
	}
	newer := s.createBucket("photos")
	s.expectResult(RecordDeletionFence{Cluster: b, Revision: revisions[0]}, nil)
	unfenced := s.Clusters[b].UnfencedDeletions
	if unfenced != (DeletionRange{revisions[0], revisions[1]}) || unfenced.MayPrecede(older) || !unfenced.MayPrecede(newer) {
		t.Fatalf("UnfencedDeletions is %+v, expected %v, between buckets %d and %d", unfenced, revisions, older.ID, newer.ID)
	}
	s.expectResult(RecordDeletionFence{Cluster: b, Revision: revisions[1]}, nil)
	if unfenced := s.Clusters[b].UnfencedDeletions; unfenced.MayPrecede(nil) {
		t.Fatalf("UnfencedDeletions is %+v after the last fence, expected none", unfenced)
	}
}

func TestInvalidChangesAreRefused(t *testing.T) {
	s := newTestState(t)
	s.createBucket("photos")
	renamed := newNodes(a, 0, 1)
	renamed[0].ID = topology.NewNodeID(a, 9)
	for _, command := range []Command{
		CreateUser{Name: "line\nbreak", Key: GenerateAccessKey()},
		CreateUser{Name: RootUserName, Key: GenerateAccessKey()},
		DeleteUser{Name: RootUserName},
		RevokeAccessKey{ID: "unknown"},
		ChangeNodes{Remove: []topology.NodeID{topology.NewNodeID(a, 0)}},
		ChangeNodes{Remove: []topology.NodeID{topology.NewNodeID(a, 7)}},
		ChangeNodes{Remove: []topology.NodeID{topology.NewNodeID(topology.Witness, 0)}},
		ChangeNodes{Add: renamed},
		ChangeSettings{RepairDelay: new(time.Second)},
		BeginEpoch{Cluster: topology.Witness},
		RebuildCluster{Cluster: a, Incarnation: 1, Nodes: newNodes(a, 3, 3), WriteOff: true},
		RebuildCluster{Cluster: b, Incarnation: 1, Nodes: newNodes(b, 0, 3)},
	} {
		s.expectResult(command, ErrInvalid)
	}
}

func TestSecretIsNotFormatted(t *testing.T) {
	key := GenerateAccessKey()
	if text := fmt.Sprintf("%v %+v", key, CreateUser{Key: key}); strings.Contains(text, string(key.Secret)) {
		t.Fatal("a formatted access key contains its secret")
	}
}

func TestRebuildNeedsWriteOffAndBlocksPromotion(t *testing.T) {
	s := newTestState(t)
	s.failOver(b)
	rebuild := RebuildCluster{Cluster: a, Incarnation: 1, Nodes: newNodes(a, 3, 3)}
	s.expectResult(rebuild, ErrUndrained)
	rebuild.WriteOff = true
	s.expectResult(rebuild, nil)
	s.expectResult(rebuild, ErrConflict)
	s.expectResult(RecordShipped{Cluster: a, Through: 2}, nil)
	s.expectEpochs(EpochAbandoned, 1)
	s.expectResult(BeginEpoch{Cluster: a}, ErrInvalid)
	s.expectResult(ChangeNodes{Add: newNodes(a, 0, 1)}, ErrInvalid)
	s.expectResult(FinishRebuild{Cluster: a, Incarnation: 2}, nil)
	s.failOver(a)
}

func TestForcedFailoverStaysAboveTheReplacedGroup(t *testing.T) {
	replaced := newTestState(t)
	replaced.createBucket("shared")
	forced, err := replaced.ForceFailover(b, replaced.ListNodes(b))
	if err != nil {
		t.Fatal(err)
	}
	replaced.failOver(b)
	replaced.failOver(a)
	lostBucket := replaced.createBucket("photos")

	s := &testState{forced, t}
	s.expectResult(ActivateEpoch{Epoch: s.Pending.Epoch}, nil)
	if s.Epoch <= replaced.Epoch || s.Revision <= replaced.Revision || s.createBucket("photos").ID <= lostBucket.ID {
		t.Fatal("the forced failover reuses numbers of the replaced group")
	}
	s.expectResult(RecordShipped{Cluster: a, Through: 2}, nil)
	s.expectEpochs(EpochUndrained, 1, 2) // Epochs 2 and 3, which s never knew, have not drained.

	recovery := replaced.FindLostBuckets(s.Configuration)
	replaced.expectResult(recovery, ErrConflict)
	s.expectResult(recovery, nil)
	s.expectResult(recovery, nil)
	if recovered := s.GetBucket(fmt.Sprint("photos-recovered-", lostBucket.ID)); s.totals.rowCounts[kindBucket] != 3 || recovered == nil || recovered.ID != lostBucket.ID {
		t.Fatalf("the buckets after the recovery are %v", slices.Collect(s.IterateBuckets()))
	}
}
