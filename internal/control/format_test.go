package control

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// reloadFromFirstFormat replaces the state by what this release reads if release 1.0.0 has stored it.
func (s *testState) reloadFromFirstFormat() {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(require.Value(json.Marshal(s.Configuration)), &fields); err != nil {
		s.t.Fatal(err)
	}
	buckets, users, keys := map[string]*Bucket{}, map[string]*User{}, map[string]*AccessKey{}
	for row := range s.iterateChanges(rowPosition{}) {
		switch {
		case row.Bucket != nil:
			buckets[row.Name] = row.Bucket
		case row.User != nil:
			users[row.Name] = row.User
		case row.AccessKey != nil:
			keys[row.Name] = row.AccessKey
		}
	}
	for name, value := range map[string]any{"format_version": 1, "buckets": buckets, "users": users, "access_keys": keys} {
		fields[name] = require.Value(json.Marshal(value))
	}
	s.Configuration = new(Configuration)
	if err := json.Unmarshal(require.Value(json.Marshal(fields)), s.Configuration); err != nil {
		s.t.Fatal(err)
	}
}

func TestForcedFailoverRecoversTheChangesOfTheFirstRelease(t *testing.T) {
	forcedAt := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, isForcedAfterUpgrade := range []bool{false, true} {
		replaced := newTestState(t)
		revoked, kept, early, later := GenerateAccessKey(), GenerateAccessKey(), GenerateAccessKey(), GenerateAccessKey()
		replaced.applyCommands(CreateUser{Name: "ann", Key: revoked}, AddAccessKey{UserName: "ann", Key: kept})
		replaced.createBucket("shared")
		if replaced.ClusterVersion = release.MinClusterVersion; isForcedAfterUpgrade {
			replaced.reloadFromFirstFormat()
		}
		s := &testState{require.Value(replaced.ForceFailover(b, replaced.ListNodes(b))), t}
		s.Configuration = require.Value(s.Apply(ActivateEpoch{Epoch: s.Pending.Epoch}, forcedAt))
		// The clock of this key's creator is behind.
		s.Configuration = require.Value(s.Apply(AddAccessKey{UserName: "ann", Key: early}, forcedAt.Add(-29*time.Second)))
		s.Configuration = require.Value(s.Apply(AddAccessKey{UserName: "ann", Key: later}, forcedAt.Add(31*time.Second)))
		if !isForcedAfterUpgrade {
			s.reloadFromFirstFormat()
		}
		s.ClusterVersion = release.MinClusterVersion
		s.applyCommands(EncryptSecrets{SecretsKeyID: "id", Keys: []AccessKey{{ID: revoked.ID, Ciphertext: []byte("x")}}})

		lost := replaced.createBucket("lost")
		replaced.applyCommands(RevokeAccessKey{revoked.ID})
		replaced.reloadFromFirstFormat()
		s.recoverChanges(replaced.Configuration)

		if recovered := s.GetBucket("lost"); recovered == nil || recovered.ID != lost.ID || s.CountBuckets() != 2 {
			t.Errorf("isForcedAfterUpgrade=%t: the buckets are %v, expected shared and lost", isForcedAfterUpgrade, slices.Collect(s.IterateBuckets()))
		}
		// In format 1, the early key cannot be told from one that the replaced group has revoked.
		for id, isExpected := range map[string]bool{revoked.ID: false, kept.ID: true, early.ID: isForcedAfterUpgrade, later.ID: true, "key": true} {
			if isValid := s.GetAccessKey(id) != nil; isValid != isExpected {
				t.Errorf("isForcedAfterUpgrade=%t: the validity of key %s is %t, expected %t", isForcedAfterUpgrade, id, isValid, isExpected)
			}
		}
	}
}

func TestForcedFailoverRecoversTheRevocationOfARecentKeyOfTheFirstRelease(t *testing.T) {
	forcedAt, replaced, revoked := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC), newTestState(t), GenerateAccessKey()
	replaced.Configuration = require.Value(replaced.Apply(CreateUser{Name: "ann", Key: revoked}, forcedAt.Add(-20*time.Second)))
	replaced.ClusterVersion = release.MinClusterVersion
	s := &testState{require.Value(replaced.ForceFailover(b, replaced.ListNodes(b))), t}
	s.Configuration = require.Value(s.Apply(ActivateEpoch{Epoch: s.Pending.Epoch}, forcedAt))
	s.reloadFromFirstFormat()
	s.ClusterVersion = release.MinClusterVersion
	replaced.applyCommands(RevokeAccessKey{revoked.ID})
	replaced.reloadFromFirstFormat()
	if keyIDs, _ := replaced.ListUnorderedPermissions(s.Configuration); !slices.Equal(keyIDs, []string{revoked.ID}) {
		t.Errorf("the reported keys are %v, expected %s", keyIDs, revoked.ID)
	}
	s.recoverChanges(replaced.Configuration)
	if s.GetAccessKey(revoked.ID) != nil {
		t.Error("a key that was created 20 s before the forced failover is valid despite its revocation")
	}
}

func TestForcedFailoverIntersectsTheUnorderedBucketPermissionsOfTheFirstRelease(t *testing.T) {
	const read, write = object.PermissionRead, object.PermissionWrite
	ann, bob, eve := object.Grant{Grantee: "ann", Permission: read}, object.Grant{Grantee: "bob", Permission: write}, object.Grant{Grantee: "eve", Permission: read}
	public := object.Grant{Grantee: object.AllUsers, Permission: read}
	keptRule, removedRule := CORSRule{AllowedOrigins: []string{"https://kept"}}, CORSRule{AllowedOrigins: []string{"*"}}
	for _, isLaggingNodeFirst := range []bool{false, true} {
		replaced := newTestState(t)
		replaced.ClusterVersion = release.VersionInitial
		photos, untouched, later := replaced.createBucket("photos").GetReference(), replaced.createBucket("untouched").GetReference(), replaced.createBucket("later").GetReference()
		replaced.applyCommands(SetBucketGrants{photos, object.Grants{ann, bob, eve, public}}, SetBucketCORS{photos, []CORSRule{removedRule, keptRule}},
			SetBucketGrants{untouched, object.Grants{public}})
		s := replaced.forkGroup(b)
		s.applyCommands(SetBucketGrants{photos, object.Grants{ann, bob, public}})
		s.reloadFromFirstFormat()
		s.ClusterVersion = release.MinClusterVersion
		s.applyCommands(SetBucketGrants{later, object.Grants{public}})

		replaced.applyCommands(SetBucketGrants{photos, object.Grants{ann, bob, eve}})
		lagging := *replaced
		replaced.applyCommands(SetBucketGrants{photos, object.Grants{ann, eve}}, SetBucketCORS{photos, []CORSRule{keptRule}})
		lagging.reloadFromFirstFormat()
		replaced.reloadFromFirstFormat()
		if _, names := replaced.ListUnorderedPermissions(s.Configuration); !slices.Equal(names, []string{"photos"}) {
			t.Errorf("the reported buckets are %v, expected photos", names)
		}
		if isLaggingNodeFirst {
			s.recoverChanges(lagging.Configuration)
		}
		s.recoverChanges(replaced.Configuration)
		s.recoverChanges(lagging.Configuration)

		for name, expected := range map[string][]object.Grant{"photos": {ann}, "untouched": {public}, "later": {public}} {
			if grants := s.GetBucket(name).Grants; !slices.Equal(grants, expected) {
				t.Errorf("isLaggingNodeFirst=%t: bucket %s has the grants %v, expected %v", isLaggingNodeFirst, name, grants, expected)
			}
		}
		if rules := s.GetBucket("photos").CORS; len(rules) != 1 || !isSameCORSRule(rules[0], keptRule) {
			t.Errorf("isLaggingNodeFirst=%t: the CORS rules are %v, expected %v", isLaggingNodeFirst, rules, keptRule)
		}
	}
}

func TestRevocationWithoutTombstoneIsRecoveredAtClusterVersion2(t *testing.T) {
	replaced, revoked, later := newTestState(t), GenerateAccessKey(), GenerateAccessKey()
	replaced.ClusterVersion = release.MinClusterVersion
	replaced.applyCommands(CreateUser{Name: "ann", Key: revoked})
	s := replaced.forkGroup(b)
	s.applyCommands(AddAccessKey{UserName: "ann", Key: later})
	replaced.applyCommands(RevokeAccessKey{revoked.ID})
	s.recoverChanges(replaced.Configuration)
	if s.GetAccessKey(revoked.ID) != nil || s.GetAccessKey(later.ID) == nil {
		t.Errorf("the revoked key is %v, and the new group's key is %v", s.GetAccessKey(revoked.ID), s.GetAccessKey(later.ID))
	}
}
