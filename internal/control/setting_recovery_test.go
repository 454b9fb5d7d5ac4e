package control

import (
	"testing"

	"github.com/epochstore/epochstore/internal/lifecycle"
	"github.com/epochstore/epochstore/internal/policy"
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
	applyCommands(replaced, SetBucketPolicy{photos, public}, SetBucketLifecycle{photos, lifecycle.Rules{{IsEnabled: true, Days: 1}}},
		SetBucketVersioning{photos, VersioningSuspended}, CreateUser{Name: "alice", Key: key})
	forced, err := replaced.ForceFailover(b, replaced.ListNodes(b))
	if err != nil {
		t.Fatal(err)
	}
	applyCommands(replaced, SetPublicAccessBlock{photos, PublicAccessBlock{IsConfigured: true}})
	staleRecovery := replaced.FindLostBuckets(forced)
	block := PublicAccessBlock{IsConfigured: true, IgnoresACLs: true}
	applyCommands(replaced, SetBucketPolicy{photos, nil}, SetBucketLifecycle{photos, nil}, SetBucketVersioning{photos, VersioningEnabled},
		SetPublicAccessBlock{photos, block}, SetObjectOwnership{photos, ObjectWriter}, RevokeAccessKey{key.ID})

	s := &testState{forced, t}
	applyCommands(s, SetObjectOwnership{photos, BucketOwnerEnforced}, replaced.FindLostBuckets(forced))
	revision := s.CatalogRevision
	applyCommands(s, staleRecovery, replaced.FindLostBuckets(forced))
	bucket := s.GetBucket("photos")
	if bucket.Policy != nil || s.HasLifecycleRules() || bucket.Versioning != VersioningEnabled || bucket.PublicAccessBlock != block || bucket.Ownership != BucketOwnerEnforced {
		t.Errorf("the bucket is %+v, expected the new group's ownership and the replaced group's other settings", bucket)
	}
	if s.GetAccessKey(key.ID) != nil {
		t.Error("the revoked access key is valid")
	}
	if s.CatalogRevision != revision {
		t.Errorf("repeated recoveries raised the catalog revision from %d to %d", revision, s.CatalogRevision)
	}
}
