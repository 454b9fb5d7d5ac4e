package maintenance

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// A returning shard is at first stable in its own epoch, because it has not yet logged the next.
func TestDeferralOfTombstonesStartsWhenTheShardHasDrained(t *testing.T) {
	runLifecycleTest(t, "", func(f *lifecycleFixture) {
		key := object.Key{Bucket: f.bucket.ID, Name: "deleted"}
		f.applyWrite(key.Name, shard.Write{Operation: shard.OperationDelete})
		f.setUndrainedKeys()
		f.stableEpoch.Store(uint32(f.Shard.GetEpoch()))
		time.Sleep(2 * tombstoneInterval)
		f.stableEpoch.Store(uint32(f.Shard.GetEpoch() - 1))
		time.Sleep(2 * maxTombstoneDeferral)
		f.stableEpoch.Store(uint32(f.Shard.GetEpoch()))
		if time.Sleep(maxTombstoneDeferral - tombstoneInterval); require.Value(f.Shard.GetRecord(key)) == nil {
			t.Fatalf("the tombstone was collected within %v of the shard's drain, while other shards were undrained", maxTombstoneDeferral)
		}
	})
}

func TestDrainedShardDefersItsTombstonesForABoundedTime(t *testing.T) {
	runLifecycleTest(t, "", func(f *lifecycleFixture) {
		key := object.Key{Bucket: f.bucket.ID, Name: "deleted"}
		f.applyWrite(key.Name, shard.Write{Operation: shard.OperationDelete})
		f.setUndrainedKeys()
		f.stableEpoch.Store(uint32(f.Shard.GetEpoch()))
		if time.Sleep(maxTombstoneDeferral - tombstoneInterval); require.Value(f.Shard.GetRecord(key)) == nil {
			t.Fatalf("the tombstone was collected within %v, while other shards were undrained", maxTombstoneDeferral)
		}
		if time.Sleep(4 * tombstoneInterval); require.Value(f.Shard.GetRecord(key)) != nil {
			t.Fatalf("the tombstone remains after %v", maxTombstoneDeferral)
		}
	})
}
