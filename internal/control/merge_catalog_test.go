package control

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/require"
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
	replaced = require.Value(new(CatalogTransfer).AddPage(replaced.ReadCatalogPage(CatalogCursor{}, math.MaxInt)))
	for isComplete := s.IncludesState(replaced); !isComplete; {
		var commands []Command
		commands, isComplete = replaced.PlanMerge(s.Configuration)
		s.applyCommands(commands...)
	}
}

func (s *testState) applyCommands(commands ...Command) {
	s.t.Helper()
	for _, command := range commands {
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

func TestRepeatedForcedFailoversLoseNoBucketAndNoRevocation(t *testing.T) {
	original, key := newTestState(t), GenerateAccessKey()
	original.applyCommands(CreateUser{Name: "ann", Key: key})
	winner := original.forkGroup(b).forkGroup(b)
	original.createBucket("photos")
	original.applyCommands(RevokeAccessKey{key.ID})
	winner.recoverChanges(original.forkGroup(a).Configuration)
	if winner.GetBucket("photos") == nil || winner.GetAccessKey(key.ID) != nil {
		t.Errorf("the bucket is %v and the revoked key is %v", winner.GetBucket("photos"), winner.GetAccessKey(key.ID))
	}
}

func TestMergeKeepsTheUsersAndKeysOfBothGroups(t *testing.T) {
	replaced := newTestState(t)
	created, added, ofDeletedUser := GenerateAccessKey(), GenerateAccessKey(), GenerateAccessKey()
	replaced.applyCommands(CreateUser{Name: "ann", Key: GenerateAccessKey()}, CreateUser{Name: "bob", Key: GenerateAccessKey()})
	s := replaced.forkGroup(b)
	s.applyCommands(DeleteUser{"bob"})
	replaced.applyCommands(DeleteUser{"ann"}, CreateUser{Name: "ann", Key: created}, AddAccessKey{UserName: RootUserName, Key: added},
		CreateBucket{Name: "photos", Owner: replaced.FindUser("bob").ID}, AddAccessKey{UserName: "bob", Key: ofDeletedUser})
	s.recoverChanges(replaced.Configuration)
	if key := s.GetAccessKey(created.ID); key == nil || key.User != s.FindUser("ann").ID || s.GetAccessKey(added.ID) == nil {
		t.Fatalf("the keys of the replaced group are %v and %v, expected those of ann and root", key, s.GetAccessKey(added.ID))
	}

	s.applyCommands(RevokeAccessKey{added.ID})
	replaced.createBucket("videos")
	s.recoverChanges(replaced.Configuration)
	for _, key := range []AccessKey{added, ofDeletedUser} {
		if s.GetAccessKey(key.ID) != nil {
			t.Errorf("key %+v is valid although the new group has revoked it or deleted its user", s.GetAccessKey(key.ID))
		}
	}
}

func TestMergeFindsAFreeNameForEachBucket(t *testing.T) {
	const bucketCount = 12 // They span several commands.
	replaced := newTestState(t)
	s := replaced.forkGroup(b)
	for index := range bucketCount {
		lost := replaced.createBucket(fmt.Sprint("bucket", index))
		replaced.applyCommands(SetBucketCORS{Bucket: lost.GetReference(), Rules: []CORSRule{{ID: strings.Repeat("x", 60<<10)}}})
		s.createBucket(lost.Name)
		s.createBucket(fmt.Sprintf("%s-recovered-%d", lost.Name, lost.ID))
	}
	s.recoverChanges(replaced.Configuration)
	for lost := range replaced.IterateBuckets() {
		if merged := s.GetBucket(fmt.Sprintf("%s-recovered-%d-2", lost.Name, lost.ID)); merged == nil || merged.ID != lost.ID {
			t.Errorf("bucket %q was not merged", lost.Name)
		}
	}
}

func TestBucketThatIsMergedAfterAWriteOffIsNotPublic(t *testing.T) {
	forceFailover := func(from *testState) *testState {
		forced := &testState{require.Value(from.ForceFailover(b, from.ListNodes(b))), t}
		forced.expectResult(ActivateEpoch{Epoch: forced.Pending.Epoch}, nil)
		return forced
	}
	for _, test := range []struct{ isWrittenOff, isForcedAgain bool }{{false, false}, {true, false}, {true, true}} {
		replaced := newTestState(t)
		s := forceFailover(replaced)
		replaced.createBucket("lost")
		if test.isWrittenOff {
			s.expectResult(RebuildCluster{Cluster: a, Incarnation: s.Clusters[a].Incarnation, Nodes: newNodes(a, 3, 3), WriteOff: true}, nil)
		}
		if test.isForcedAgain {
			s = forceFailover(s)
		}
		s.recoverChanges(replaced.Configuration)
		if isBlocked := s.GetBucket("lost").PublicAccessBlock.IgnoresACLs; isBlocked != test.isWrittenOff {
			t.Errorf("with %+v, isBlocked = %t", test, isBlocked)
		}
	}
}

func TestUnmergedBucketDoesNotCountAsDeleted(t *testing.T) {
	replaced := newTestState(t)
	deleted := replaced.createBucket("deleted").ID
	replaced.removeBucket("deleted")
	s := replaced.forkGroup(b)
	if unmerged := replaced.createBucket("unmerged").ID; s.HasDeletedBucket(unmerged) || !s.HasDeletedBucket(deleted) {
		t.Errorf("HasDeletedBucket is %t for the unmerged bucket and %t for the deleted one", s.HasDeletedBucket(unmerged), s.HasDeletedBucket(deleted))
	}
}

func TestRepeatedDeletionUndoesNoLaterChange(t *testing.T) {
	rules := []CORSRule{{ID: "later"}}
	for description, makeChange := range map[string]func(BucketReference) Command{
		"CORS":   func(bucket BucketReference) Command { return SetBucketCORS{Bucket: bucket, Rules: rules} },
		"policy": func(bucket BucketReference) Command { return SetBucketPolicy{Bucket: bucket} },
		"versioning": func(bucket BucketReference) Command {
			return SetBucketVersioning{Bucket: bucket, Status: VersioningEnabled}
		},
		"creation": func(bucket BucketReference) Command { return ConfirmBucketCreation{Bucket: bucket} },
	} {
		for _, isBeforeMerge := range []bool{true, false} {
			replaced := newTestState(t)
			replaced.createBucket("photos")
			reference := replaced.GetBucket("photos").GetReference()
			replaced.applyCommands(SetBucketCORS{Bucket: reference, Rules: []CORSRule{{ID: "earlier"}}})
			s := replaced.forkGroup(b)
			replaced.removeBucket("photos")
			if !isBeforeMerge {
				s.recoverChanges(replaced.Configuration)
			}
			s.applyCommands(makeChange(reference))
			s.recoverChanges(replaced.Configuration)
			bucket := s.GetBucket("photos")
			hasExpectedRules := (description == "CORS" && len(bucket.CORS) == 1 && bucket.CORS[0].ID == "later") || (description != "CORS" && bucket.CORS == nil)
			if !hasExpectedRules || len(s.ListRevivedBuckets(true)) != 1 || !bucket.PublicAccessBlock.RestrictsBuckets || s.NeedsCreationConfirmation(bucket) != (description != "creation") {
				t.Errorf("%s, isBeforeMerge=%t: the bucket is %+v, expected it to be kept with only the later change", description, isBeforeMerge, bucket)
			}
			// The primary may have begun the deletion before it saw the change.
			s.Epochs = nil
			s.applyCommands(BeginBucketDeletion{reference})
			s.expectResult(DeleteBucket{Bucket: reference, DeletionRevision: s.GetBucket("photos").DeletionRevision, IsRepeated: true}, ErrConflict)
		}
	}
}
