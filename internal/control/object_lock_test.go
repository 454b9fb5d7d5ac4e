package control

import (
	"errors"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestObjectLockIsEnabledInTwoStepsOfOneEpoch(t *testing.T) {
	c := &Configuration{ClusterVersion: release.VersionSettledKeys, Epoch: 3, DrainedThrough: 2, Catalog: NewCatalog()}
	bucket := Bucket{ID: 1, Name: "photos", Versioning: VersioningEnabled}
	require.NoError(t, c.putBucket(bucket))
	reference := bucket.GetReference()
	for index, step := range []struct {
		command  Command
		expected error
		state    ObjectLockState
	}{
		{SetBucketObjectLock{Bucket: reference, State: ObjectLockEnabled, Epoch: 3}, ErrInvalid, ObjectLockDisabled},
		{SetBucketObjectLock{Bucket: reference, State: ObjectLockEnabling}, nil, ObjectLockEnabling},
		{SetBucketVersioning{Bucket: reference, Status: VersioningSuspended}, ErrBucketState, ObjectLockEnabling},
		{SetBucketObjectLock{Bucket: reference, State: ObjectLockEnabled, Epoch: 2}, ErrConflict, ObjectLockEnabling},
		{SetBucketObjectLock{Bucket: reference, State: ObjectLockEnabled, Epoch: 3}, nil, ObjectLockEnabled},
		{SetBucketObjectLock{Bucket: reference, State: ObjectLockEnabling}, nil, ObjectLockEnabled},
	} {
		if err, state := step.command.apply(c, time.Time{}), c.GetBucket(bucket.Name).ObjectLock; !errors.Is(err, step.expected) || state != step.state {
			t.Fatalf("step %d returned %v and left state %d, expected %v and %d", index, err, state, step.expected, step.state)
		}
	}
}

func TestCatalogMergeKeepsObjectLockAndVersioning(t *testing.T) {
	rule := RetentionRule{Mode: object.RetentionCompliance, Days: 1}
	locked := Bucket{ObjectLock: ObjectLockEnabled, DefaultRetention: rule, Revisions: SettingRevisions{DefaultRetention: 5}, Versioning: VersioningEnabled}
	suspended := Bucket{Versioning: VersioningSuspended, VersioningRevision: forcedRevisionGap}
	for _, pair := range [][2]Bucket{{locked, suspended}, {suspended, locked}} {
		merged := pair[0]
		if !merged.mergeSettings(&pair[1]) || !merged.AcceptsLocks() || merged.DefaultRetention != rule || merged.Versioning != VersioningEnabled {
			t.Errorf("the merge gave %+v, expected object lock, its rule and versioning", merged)
		}
		if merged.mergeSettings(&pair[1]) {
			t.Error("a repeated merge reported a change")
		}
	}
}
