package control

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func (s *testState) forkGroup(cluster topology.Site) *testState {
	forked := &testState{require.Value(s.ForceFailover(cluster, s.ListNodes(cluster))), s.t}
	forked.Pending = nil
	return forked
}

func (s *testState) removeBucket(name string) {
	reference := s.GetBucket(name).GetReference()
	s.expectResult(BeginBucketDeletion{reference}, nil)
	s.expectResult(DeleteBucket{Bucket: reference, DeletionRevision: s.GetBucket(name).DeletionRevision}, nil)
}

// recoverChanges submits what a node with the Configuration replaced would, after it has lost its tombstones.
func (s *testState) recoverChanges(replaced *Configuration) {
	replaced = require.Value(new(CatalogTransfer).AddPage(replaced.ReadCatalogPage(CatalogCursor{}, CatalogPageSize)))
	for _, command := range replaced.FindLostChanges(s.Configuration).ListCommands() {
		s.expectResult(command, nil)
	}
}

func TestLostDeletionsAreRecoveredInAnyOrderOfNodes(t *testing.T) {
	replaced, key := newTestState(t), GenerateAccessKey()
	initial := replaced.Configuration
	replaced.createBucket("kept")
	replaced.createBucket("old")
	replaced.expectResult(CreateUser{Name: "ann", Key: key}, nil)
	shared := *replaced
	replaced.createBucket("temporary")
	lagging := replaced.Configuration
	replaced.createBucket("new")
	replaced.removeBucket("old")
	replaced.removeBucket("temporary")
	replaced.expectResult(RevokeAccessKey{key.ID}, nil)
	for _, order := range [][]*Configuration{{initial, lagging, replaced.Configuration}, {replaced.Configuration, lagging, initial}} {
		s := shared.forkGroup(b)
		for _, known := range order {
			s.recoverChanges(known)
		}
		var live []string
		for bucket := range s.IterateBuckets() {
			if s.findRevived(bucket.ID) == nil {
				live = append(live, bucket.Name)
			}
		}
		if !slices.Equal(live, []string{"kept", "new"}) || s.GetAccessKey(key.ID) != nil || s.GetAccessKey("key") == nil {
			t.Errorf("the live buckets are %v, the revoked key is %v and root's is %v", live, s.GetAccessKey(key.ID), s.GetAccessKey("key"))
		}
	}
}

func TestClustersForcedAtDifferentRevisionsLoseNoBucket(t *testing.T) {
	original := newTestState(t)
	original.createBucket("deleted")
	loser := original.forkGroup(b)
	loser.createBucket("from-b")
	loser.removeBucket("deleted")
	original.createBucket("from-a")
	winner := original.forkGroup(a)
	winner.recoverChanges(loser.Configuration)
	if revived := winner.ListRevivedBuckets(false); len(revived) != 1 || revived[0].Name != "deleted" || winner.GetBucket("from-b") == nil {
		t.Errorf("the revived buckets are %v and from-b is %v, expected only the deleted one and a bucket", revived, winner.GetBucket("from-b"))
	}
}
