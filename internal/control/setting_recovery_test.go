package control

import (
	"testing"

	"github.com/epochstore/epochstore/internal/bucket/lifecycle"
	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

func TestForcedFailoverKeepsTheLatestChangeOfEachSetting(t *testing.T) {
	public, err := policy.Parse(`{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/*"}}`, "photos", nil)
	if err != nil {
		t.Fatal(err)
	}
	replaced, key := newTestState(t), GenerateAccessKey()
	photos := replaced.createBucket("photos").GetReference()
	applyCommands := func(s *testState, commands ...Command) {
		for _, command := range commands {
			s.expectResult(command, nil)
		}
	}
	applyCommands(replaced, SetBucketPolicy{photos, public}, SetBucketLifecycle{Bucket: photos, Rules: lifecycle.Rules{{IsEnabled: true, Days: 1}}},
		SetBucketVersioning{photos, VersioningSuspended}, CreateUser{Name: "alice", Key: key})
	forced, err := replaced.ForceFailover(b, replaced.ListNodes(b))
	if err != nil {
		t.Fatal(err)
	}
	applyCommands(replaced, SetPublicAccessBlock{photos, PublicAccessBlock{IsConfigured: true}})
	staleRecovery := replaced.FindLostBuckets(forced)
	block := PublicAccessBlock{IsConfigured: true, IgnoresACLs: true}
	applyCommands(replaced, SetBucketPolicy{photos, nil}, SetBucketLifecycle{Bucket: photos, Rules: nil}, SetBucketVersioning{photos, VersioningEnabled},
		SetPublicAccessBlock{photos, block}, SetObjectOwnership{photos, ObjectWriter}, SetBucketTags{photos, []object.Pair{{Name: "team"}}}, RevokeAccessKey{key.ID})

	s := &testState{forced, t}
	applyCommands(s, SetObjectOwnership{photos, BucketOwnerEnforced}, replaced.FindLostBuckets(forced))
	revision := s.CatalogRevision
	applyCommands(s, staleRecovery, replaced.FindLostBuckets(forced))
	bucket := s.GetBucket("photos")
	if len(bucket.Tags) != 1 || bucket.Policy != nil || s.HasLifecycleRules() || bucket.Versioning != VersioningEnabled || bucket.PublicAccessBlock != block || bucket.Ownership != BucketOwnerEnforced {
		t.Errorf("the bucket is %+v, expected the new group's ownership and the replaced group's other settings", bucket)
	}
	if s.GetAccessKey(key.ID) != nil {
		t.Error("the revoked access key is valid")
	}
	if s.CatalogRevision != revision {
		t.Errorf("repeated recoveries raised the catalog revision from %d to %d", revision, s.CatalogRevision)
	}
}

func TestRenamedBucketBlocksPublicAccessAtClusterVersion2(t *testing.T) {
	for _, isNameTakenAfterPlan := range []bool{false, true} {
		replaced := newTestState(t)
		replaced.ClusterVersion = release.MinClusterVersion
		s := replaced.forkGroup(b)
		lost, uncontested := replaced.createBucket("photos"), replaced.createBucket("videos")
		lagging := replaced.Configuration
		replaced.applyCommands(SetPublicAccessBlock{lost.GetReference(), PublicAccessBlock{IsConfigured: true}})
		expectBlock := func(id object.BucketID, expected bool) {
			t.Helper()
			bucket := s.FindBucketByID(id)
			if block := bucket.PublicAccessBlock; block.IgnoresACLs != expected || block.RestrictsBuckets != expected {
				t.Errorf("isNameTakenAfterPlan=%t: bucket %s has %+v, expected IgnoresACLs and RestrictsBuckets to be %t", isNameTakenAfterPlan, bucket.Name, block, expected)
			}
		}
		if !isNameTakenAfterPlan {
			s.createBucket("photos")
		}
		commands, isComplete := lagging.PlanMerge(s.Configuration)
		if isNameTakenAfterPlan {
			s.createBucket("photos")
		}
		if s.applyCommands(commands...); isNameTakenAfterPlan && !isComplete {
			s.recoverChanges(lagging)
		}
		expectBlock(lost.ID, true)
		expectBlock(uncontested.ID, false)

		// A node of release 1.1.0 submits the bucket unchanged.
		s.applyCommands(RecoverBuckets{Generation: 1, Buckets: []*Bucket{replaced.GetBucket("photos")}})
		expectBlock(lost.ID, true)

		s.applyCommands(SetPublicAccessBlock{Bucket: s.FindBucketByID(lost.ID).GetReference()})
		s.recoverChanges(replaced.Configuration)
		expectBlock(lost.ID, false)
	}
}
