package control

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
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
		revoked, kept, later := GenerateAccessKey(), GenerateAccessKey(), GenerateAccessKey()
		replaced.applyCommands(CreateUser{Name: "ann", Key: revoked}, AddAccessKey{UserName: "ann", Key: kept})
		replaced.createBucket("shared")
		if replaced.ClusterVersion = release.MinClusterVersion; isForcedAfterUpgrade {
			replaced.reloadFromFirstFormat()
		}
		s := &testState{require.Value(replaced.ForceFailover(b, replaced.ListNodes(b))), t}
		s.Configuration = require.Value(s.Apply(ActivateEpoch{Epoch: s.Pending.Epoch}, forcedAt))
		// The clock of this key's creator is behind.
		s.Configuration = require.Value(s.Apply(AddAccessKey{UserName: "ann", Key: later}, forcedAt.Add(-29*time.Second)))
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
		for id, isExpected := range map[string]bool{revoked.ID: false, kept.ID: true, later.ID: true, "key": true} {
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
	s.recoverChanges(replaced.Configuration)
	var violation error
	if s.GetAccessKey(revoked.ID) != nil {
		violation = errors.New("a key that was created 20 s before the forced failover is valid despite its revocation")
	}
	knownbug.ExpectFailure(t, "admin2-01-recent-key", violation)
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
