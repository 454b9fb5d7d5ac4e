package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestProgressCountsEachByteOfATransferOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, deferred := newProgressMeter(), &shard.DeferredEntry{Entry: shard.DirtyEntry{Position: 7, Size: 1000}}
		epoch := deferred.Entry.GetEpoch()
		counters := []shard.EpochCounters{{Epoch: epoch, BacklogObjects: 1, BacklogBytes: 1000}}
		isDeferred := func(shard.Priority, uint64, object.Key) bool { return counters[0].BacklogObjects > 0 }
		expectProgress := func(delay time.Duration, expected EpochProgress) {
			t.Helper()
			time.Sleep(delay)
			meter.addSample(counters, meter.sumStagedBytes(isDeferred))
			if actual := meter.measureProgress(counters, meter.sumStagedBytes(isDeferred)).Epochs[epoch]; actual != expected {
				t.Errorf("the progress is %+v, expected %+v", actual, expected)
			}
		}
		meter.beginTransfer(deferred, 1000, []missingChunk{{size: 400}, {size: 400}})
		expectProgress(0, EpochProgress{StagedBytes: 200})
		meter.addStagedBytes(deferred, 400)
		expectProgress(time.Second, EpochProgress{StagedBytes: 600, Shipping: Rate{Bytes: 400}, Shrinkage: Rate{Bytes: 400}})
		expectProgress(time.Second, EpochProgress{StagedBytes: 600, Shipping: Rate{Bytes: 200}, Shrinkage: Rate{Bytes: 200}, IdleDuration: time.Second})
		meter.addStagedBytes(deferred, 400)
		counters = []shard.EpochCounters{{Epoch: epoch, SettledObjects: 1, SettledBytes: 1000}}
		expectProgress(2*time.Second, EpochProgress{Shipping: Rate{0.25, 200}, Shrinkage: Rate{0.25, 200}})
	})
}

func TestResumedTransferDoesNotRaiseTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, deferred := newProgressMeter(), &shard.DeferredEntry{Entry: shard.DirtyEntry{Position: 7, Size: 1000}}
		counters := []shard.EpochCounters{{Epoch: deferred.Entry.GetEpoch(), BacklogObjects: 1, BacklogBytes: 1000}}
		isDeferred := func(shard.Priority, uint64, object.Key) bool { return true }
		meter.addSample(counters, meter.sumStagedBytes(isDeferred))
		meter.beginTransfer(deferred, 1000, []missingChunk{{size: 100}, {size: 100}})
		meter.addStagedBytes(deferred, 100)
		time.Sleep(time.Second)
		if actual := meter.measureProgress(counters, meter.sumStagedBytes(isDeferred)).Epochs[counters[0].Epoch]; actual.StagedBytes != 900 || actual.Shipping.Bytes != 100 {
			t.Errorf("the progress is %+v, expected 900 staged bytes and 100 bytes a second", actual)
		}
	})
}
