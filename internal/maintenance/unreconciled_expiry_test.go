package maintenance

import (
	"testing"

	"github.com/epochstore/epochstore/internal/bucket/lifecycle"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

const forcedEpoch = 3

// setForcedEpoch moves the shard to forcedEpoch, with every earlier epoch drained and the shard unreconciled.
func (s *maintainedShard) setForcedEpoch(peer control.Cluster) {
	next := *s.configuration.Load()
	next.Epoch, next.DrainedThrough, next.Revision = forcedEpoch, forcedEpoch-1, next.Revision+1
	next.Clusters = map[topology.Site]*control.Cluster{topology.ClusterA: {ForcedIncarnation: forcedEpoch}, topology.ClusterB: &peer}
	s.configuration.Store(&next)
	s.leaseEpoch.Store(forcedEpoch)
	require.NoError(s.t, s.AdvanceEpoch(s.t.Context(), forcedEpoch))
}

func TestStaleVersionDoesNotExpireTheVersionBeneathIt(t *testing.T) {
	runLifecycleTest(t, control.VersioningEnabled, func(f *lifecycleFixture) {
		f.putObject("due", 1)
		f.putObject("due", 2)
		f.putObject("key", 1)
		staleKey := object.Key{Bucket: f.bucket.ID, Name: "key"}.MakeVersionKey(object.VersionID{Version: f.putObject("key", 2).Version})
		f.setRules(lifecycle.Rule{IsEnabled: true, NoncurrentDays: 1})
		f.setForcedEpoch(control.Cluster{})
		f.advanceToDay(3)

		deletes := &shard.ApplyCollectedDeletes{Stable: object.Epoch(1).GetEndVersion(), Keys: []object.Key{staleKey}}
		require.NoError(f.t, f.Commit(f.t.Context(), deletes))
		require.NoError(f.t, f.Commit(f.t.Context(), &shard.FinishRestore{Incarnation: forcedEpoch}))
		f.advanceToDay(3)
		f.requireVersions("due:2 key:1")
	})
}

func TestUnreconciledShardExpiresWhatNoStaleVersionAffects(t *testing.T) {
	for name, test := range map[string]struct {
		versioning    control.VersioningStatus
		creationEpoch object.Epoch
		peer          control.Cluster
		expected      string
	}{
		"unversioned bucket": {},
		"older bucket":       {versioning: control.VersioningSuspended, creationEpoch: forcedEpoch - 1, expected: "key:1"},
		"newer bucket":       {versioning: control.VersioningEnabled, creationEpoch: forcedEpoch, expected: "key:marker key:1"},
		"rebuilding peer":    {versioning: control.VersioningEnabled, peer: control.Cluster{Rebuilding: true}, expected: "key:marker key:1"},
	} {
		t.Run(name, func(t *testing.T) {
			runLifecycleTest(t, test.versioning, func(f *lifecycleFixture) {
				f.putObject("key", 1)
				f.bucket.CreationEpoch = test.creationEpoch
				f.setRules(lifecycle.Rule{IsEnabled: true, Days: 1})
				f.setForcedEpoch(test.peer)
				f.advanceToDay(2)
				f.requireVersions(test.expected)
			})
		})
	}
}
