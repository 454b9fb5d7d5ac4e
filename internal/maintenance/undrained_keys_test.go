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

// setUndrainedKeys moves the shard to epoch 3, with epoch 2 undrained. Without keys, the peer has reported no summary.
func (s *maintainedShard) setUndrainedKeys(keys ...object.Key) {
	next := *s.configuration.Load()
	next.Epoch, next.DrainedThrough, next.Revision = 3, 1, next.Revision+1
	next.Epochs = []control.EpochRecord{{Epoch: 2, State: control.EpochUndrained}, {Epoch: 3, State: control.EpochActive}}
	if len(keys) > 0 {
		summary := object.BacklogSummary{Through: 2}
		for _, key := range keys {
			summary.Keys.AddKey(key)
		}
		next.BacklogSummaries = map[topology.Site]object.BacklogSummary{topology.ClusterB: summary}
	}
	s.configuration.Store(&next)
	s.leaseEpoch.Store(uint32(next.Epoch))
	require.NoError(s.t, s.AdvanceEpoch(s.t.Context(), next.Epoch))
}

func TestKeyExpiresOnceItLeavesTheBacklogSummary(t *testing.T) {
	runLifecycleTest(t, "", func(f *lifecycleFixture) {
		for _, name := range []string{"drained", "lost", "slow"} {
			f.putObject(name, 1)
		}
		lost, slow := object.Key{Bucket: f.bucket.ID, Name: "lost"}, object.Key{Bucket: f.bucket.ID, Name: "slow"}
		f.setRules(lifecycle.Rule{IsEnabled: true, Days: 1})
		for _, step := range []struct {
			keys     []object.Key
			expected string
		}{
			{nil, "drained:1 lost:1 slow:1"},
			{[]object.Key{lost.MakePrefixKey()}, "drained:1 lost:1 slow:1"},
			{[]object.Key{lost, slow}, "lost:1 slow:1"},
			{[]object.Key{lost}, "lost:1"},
		} {
			f.setUndrainedKeys(step.keys...)
			f.advanceToDay(2)
			f.requireVersions(step.expected)
		}
	})
}

func TestUploadOfAnUndrainedKeyDoesNotTimeOut(t *testing.T) {
	runLifecycleTest(t, "", func(f *lifecycleFixture) {
		f.commitWrite(shard.Write{Operation: shard.OperationCreateUpload, Record: new(object.Record)})
		f.commitWrite(shard.Write{Operation: shard.OperationPutPart, Part: &shard.UploadedPart{Part: videoPart}})
		f.setUndrainedKeys(videoKey)
		f.clockOffset.Store(int64(uploadTimeout))
		f.requireChunkAfter(cleanupTimeout, true)
		f.setUndrainedKeys(object.Key{Bucket: videoKey.Bucket, Name: "other"})
		f.requireChunkAfter(cleanupTimeout, false)
	})
}
