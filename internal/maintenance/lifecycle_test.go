package maintenance

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/lifecycle"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

var temporaryTags = []object.Pair{{Name: "temporary", Value: "true"}}

func (s *maintainedShard) AcquireWrite(ctx context.Context) (object.Epoch, error) {
	if class := scheduler.GetClass(ctx); class != scheduler.ClassCount-1 {
		s.t.Errorf("expiry runs in class %s, expected the lowest", class)
	}
	if callback := s.onAcquire.Swap(nil); callback != nil {
		(*callback)()
	}
	if epoch := s.leaseEpoch.Load(); epoch != 0 {
		return object.Epoch(epoch), nil
	}
	return 0, control.ErrNotPrimary
}

func (*maintainedShard) ReleaseWrite() {}

func (s *maintainedShard) ReadMajorityTime(context.Context) (controlrpc.MajorityTime, error) {
	now := time.Now().Add(time.Duration(s.clockOffset.Load()))
	return controlrpc.MajorityTime{Earliest: now, Latest: now, Median: now}, nil
}

func (s *maintainedShard) Refresh(context.Context) (*control.Configuration, error) {
	return s.configuration.Load(), nil
}

// lifecycleFixture is a maintainedShard with one bucket. Its clock starts just after midnight UTC of day 0.
type lifecycleFixture struct {
	*maintainedShard
	bucket control.Bucket
}

func runLifecycleTest(t *testing.T, versioning control.VersioningStatus, test func(*lifecycleFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &lifecycleFixture{startMaintainedShard(t), control.Bucket{ID: 1, Name: "photos", Versioning: versioning, LifecycleRevision: 1}}
		test(f)
	})
}

func (f *lifecycleFixture) setRules(rules ...lifecycle.Rule) {
	f.bucket.Lifecycle = rules
	f.bucket.LifecycleRevision++
	f.setCatalog(f.bucket.LifecycleRevision, f.bucket)
}

func (f *lifecycleFixture) advanceToDay(day int) {
	f.clockOffset.Store(int64(day) * int64(24*time.Hour))
	time.Sleep(2 * lifecycleInterval)
	synctest.Wait()
}

func (f *lifecycleFixture) applyWrite(name string, write shard.Write) shard.WriteResult {
	f.sequence++
	write.Request.Sequence, write.Epoch, write.Time = f.sequence, 1, f.service.options.Now().UnixMilli()
	write.Key, write.Versioning = cmp.Or(write.Key, object.Key{Bucket: f.bucket.ID, Name: name}), max(write.Versioning, currentVersioning[f.bucket.Versioning])
	var body []byte
	if write.Operation == shard.OperationPut {
		body = make([]byte, write.Record.Content.Size)
		write.Record.Content.InlineCRC = object.ComputeCRC(body)
	}
	return require.Value(f.Propose(f.t.Context(), shard.EncodeCommand(&write, body))).(shard.WriteResult)
}

func (f *lifecycleFixture) putObject(name string, size int64, tags ...object.Pair) shard.WriteResult {
	return f.applyWrite(name, shard.Write{Operation: shard.OperationPut, Record: &object.Record{Content: object.Content{Size: size}, Tags: object.Tags{Values: tags}}})
}

// requireVersions compares the bucket with a list of NAME:SIZE and NAME:marker.
func (f *lifecycleFixture) requireVersions(expected string) {
	f.t.Helper()
	var versions []string
	cursor := require.Value(f.Shard.NewVersionCursor(object.Key{Bucket: f.bucket.ID}))
	for isValid := cursor.Seek(object.Key{Bucket: f.bucket.ID}); isValid; isValid = cursor.Next() {
		if cursor.Record != nil && cursor.Record.HasContent() {
			versions = append(versions, fmt.Sprint(cursor.Key.Name, ":", cursor.Record.Content.Size))
		} else if cursor.Record != nil {
			versions = append(versions, cursor.Key.Name+":marker")
		}
	}
	if actual, err := strings.Join(versions, " "), cursor.Close(); actual != expected || err != nil {
		f.t.Fatalf("the bucket has the versions %.300q with error %v, expected %q", actual, err, expected)
	}
}

func TestFiltersSelectWhatExpires(t *testing.T) {
	runLifecycleTest(t, "", func(f *lifecycleFixture) {
		f.putObject("logs", 1)
		f.putObject("logs/1", 1)
		f.putObject("tagged", 1, temporaryTags...)
		f.putObject("tagged-false", 1, object.Pair{Name: "temporary", Value: "false"})
		for size := range int64(3) {
			f.putObject(fmt.Sprint("sized/", size), size)
		}
		f.setRules(
			lifecycle.Rule{Days: 1},
			lifecycle.Rule{IsEnabled: true, Days: 9, Filter: lifecycle.Filter{Prefix: "logs/"}},
			lifecycle.Rule{IsEnabled: true, Days: 1, Filter: lifecycle.Filter{Prefix: "logs/1"}},
			lifecycle.Rule{IsEnabled: true, Days: 1, Filter: lifecycle.Filter{Prefix: "sized/", SizeGreaterThan: new(int64(0)), SizeLessThan: new(int64(2))}},
			lifecycle.Rule{IsEnabled: true, Days: 2, Filter: lifecycle.Filter{Prefix: "t", Tags: temporaryTags}},
		)
		f.advanceToDay(1)
		f.requireVersions("logs:1 logs/1:1 sized/0:0 sized/1:1 sized/2:2 tagged:1 tagged-false:1")
		f.advanceToDay(2)
		f.requireVersions("logs:1 sized/0:0 sized/2:2 tagged:1 tagged-false:1")
		f.advanceToDay(3)
		f.requireVersions("logs:1 sized/0:0 sized/2:2 tagged-false:1")
	})
}

func TestVersionsExpireInStages(t *testing.T) {
	runLifecycleTest(t, control.VersioningEnabled, func(f *lifecycleFixture) {
		f.setRules(lifecycle.Rule{IsEnabled: true, Days: 1, NoncurrentDays: 2})
		f.putObject("k", 1)
		f.advanceToDay(1)
		f.putObject("k", 2)
		for index, expected := range []string{"k:2 k:1", "k:marker k:2 k:1", "k:marker k:2", "k:marker k:2", "k:marker", ""} {
			f.advanceToDay(2 + index)
			f.requireVersions(expected)
		}
	})
}

func TestExpiryReplacesTheNullVersionWhileSuspended(t *testing.T) {
	runLifecycleTest(t, control.VersioningEnabled, func(f *lifecycleFixture) {
		f.putObject("k", 1)
		f.bucket.Versioning = control.VersioningSuspended
		f.putObject("k", 2)
		f.setRules(lifecycle.Rule{IsEnabled: true, Days: 1})
		f.advanceToDay(2)
		f.requireVersions("k:marker k:1")
	})
}

func TestScanResumesWithinAnObject(t *testing.T) {
	runLifecycleTest(t, "", func(f *lifecycleFixture) {
		f.putObject("k", 0)
		f.bucket.Versioning = control.VersioningEnabled
		for index := range int64(300) {
			f.putObject("k", index+1)
			f.applyWrite(fmt.Sprint("deleted/", index), shard.Write{Operation: shard.OperationDelete})
		}
		for _, noncurrentDays := range []int{9, 1} { // The first scan removes no version that it resumes from.
			f.setRules(lifecycle.Rule{IsEnabled: true, NoncurrentDays: noncurrentDays, RetainedVersionCount: 2, RemovesLoneMarkers: true})
			f.advanceToDay(2)
		}
		f.requireVersions("k:300 k:299 k:298")
	})
}

func TestExpirySparesWhatChangedAfterTheScan(t *testing.T) {
	runLifecycleTest(t, control.VersioningEnabled, func(f *lifecycleFixture) {
		for _, name := range []string{"overwritten", "restored", "retagged", "unchanged"} {
			f.putObject(name, 1, temporaryTags...)
		}
		marker := f.applyWrite("restored", shard.Write{Operation: shard.OperationDelete}).Target.GetID()
		f.onAcquire.Store(new(func() {
			f.putObject("overwritten", 2, temporaryTags...)
			f.applyWrite("retagged", shard.Write{Operation: shard.OperationEdit, Registers: object.TagsRegister, Record: new(object.Record)})
			markerKey := object.Key{Bucket: f.bucket.ID, Name: "restored"}.MakeVersionKey(marker)
			f.applyWrite("restored", shard.Write{Key: markerKey, Operation: shard.OperationDelete, Versioning: shard.VersioningExact})
		}))
		f.setRules(lifecycle.Rule{IsEnabled: true, Days: 1, NoncurrentDays: 1, Filter: lifecycle.Filter{Tags: temporaryTags}})
		f.advanceToDay(2)
		f.requireVersions("overwritten:2 overwritten:1 restored:1 retagged:1 unchanged:marker unchanged:1")
	})
}

func TestExpiryNeedsTheLeaseAndTheCurrentRules(t *testing.T) {
	runLifecycleTest(t, "", func(f *lifecycleFixture) {
		f.putObject("k", 1)
		f.setRules(lifecycle.Rule{IsEnabled: true, Days: 1})
		for _, leaseEpoch := range []uint32{0, 2} {
			f.leaseEpoch.Store(leaseEpoch)
			f.advanceToDay(2)
			f.requireVersions("k:1")
		}
		require.Value(f.Propose(f.t.Context(), shard.EncodeCommand(&shard.FenceBucket{Bucket: f.bucket.ID, Revision: f.bucket.LifecycleRevision})))
		f.leaseEpoch.Store(1)
		f.advanceToDay(2)
		f.requireVersions("k:1")
		f.setRules(f.bucket.Lifecycle...)
		f.advanceToDay(2)
		f.requireVersions("")
	})
}

func TestRuleReplacesTheUploadTimeout(t *testing.T) {
	for _, dayCount := range []int{1, 30} {
		runLifecycleTest(t, "", func(f *lifecycleFixture) {
			f.commitWrite(shard.Write{Operation: shard.OperationCreateUpload, Record: new(object.Record)})
			f.commitWrite(shard.Write{Operation: shard.OperationPutPart, Part: &shard.UploadedPart{Part: videoPart}})
			f.setRules(lifecycle.Rule{IsEnabled: true, UploadDays: dayCount})
			f.advanceToDay(dayCount)
			f.requireChunkAfter(cleanupTimeout, true)
			f.advanceToDay(dayCount + 1)
			f.requireChunkAfter(cleanupTimeout, false)
		})
	}
}

func TestStatisticsCountOnlyAppliedExpiries(t *testing.T) {
	runLifecycleTest(t, "", func(f *lifecycleFixture) {
		f.putObject("expired", 1)
		f.putObject("replaced", 1)
		f.advanceToDay(2)
		f.onAcquire.Store(new(func() { f.putObject("replaced", 2) }))
		f.setRules(lifecycle.Rule{IsEnabled: true, Days: 1})
		f.advanceToDay(2)
		if actual, expected := f.service.GetLifecycleStatistics(), (LifecycleStatistics{Expiries: 1, CompletedScans: 1}); actual != expected {
			f.t.Errorf("the statistics are %+v, expected %+v", actual, expected)
		}
	})
}
