package maintenance

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/lifecycle"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestUploadTimeoutNeedsTheLeaseAndTheMajorityClock(t *testing.T) {
	for name, change := range map[string]func(*lifecycleFixture){
		"wrong clock": func(f *lifecycleFixture) { f.leaderClockError.Store(int64(uploadTimeout)) },
		"fenced": func(f *lifecycleFixture) {
			f.leaseEpoch.Store(0)
			f.clockOffset.Store(int64(uploadTimeout))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runLifecycleTest(t, "", func(f *lifecycleFixture) {
				f.commitWrite(shard.Write{Operation: shard.OperationCreateUpload, Record: new(object.Record)})
				f.commitWrite(shard.Write{Operation: shard.OperationPutPart, Part: &shard.UploadedPart{Part: videoPart}})
				change(f)
				f.requireChunkAfter(cleanupTimeout, true)
			})
		})
	}
}

func TestLeaderClockDoesNotDateMarkers(t *testing.T) {
	runLifecycleTest(t, control.VersioningEnabled, func(f *lifecycleFixture) {
		f.putObject("k", 1)
		f.leaderClockError.Store(int64(1000 * 24 * time.Hour))
		f.setRules(lifecycle.Rule{IsEnabled: true, Days: 1, NoncurrentDays: 1})
		f.advanceToDay(2)
		f.requireVersions("k:marker k:1")
		f.advanceToDay(4)
		f.requireVersions("k:marker")
	})
}

func TestExpiryNeedsTheNewerVersionsThatTheScanSaw(t *testing.T) {
	for retainedCount, expected := range []string{"k:3 k:1", "k:3 k:2 k:1"} {
		runLifecycleTest(t, control.VersioningEnabled, func(f *lifecycleFixture) {
			for size := range int64(retainedCount + 1) {
				f.putObject("k", size+1)
			}
			marker := f.applyWrite("k", shard.Write{Operation: shard.OperationDelete}).Target.GetID()
			f.onAcquire.Store(new(func() {
				markerKey := object.Key{Bucket: f.bucket.ID, Name: "k"}.MakeVersionKey(marker)
				f.applyWrite("k", shard.Write{Key: markerKey, Operation: shard.OperationDelete, Versioning: shard.VersioningExact})
				f.putObject("k", 3)
			}))
			f.setRules(lifecycle.Rule{IsEnabled: true, NoncurrentDays: 1, RetainedVersionCount: retainedCount})
			f.advanceToDay(2)
			f.requireVersions(expected)
		})
	}
}
