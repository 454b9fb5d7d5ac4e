package maintenance

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/lifecycle"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	lifecycleInterval = 5 * time.Second
	// expiryTimeout bounds how long a switchover waits for a batch of expiries.
	expiryTimeout = 2 * time.Second
)

// Control is the part of *controlrpc.Client that deletions by age need.
type Control interface {
	AcquireWrite(ctx context.Context) (object.Epoch, error)
	ReleaseWrite()
	ReadMajorityTime(ctx context.Context) (controlrpc.MajorityTime, error)
	Refresh(ctx context.Context) (*control.Configuration, error)
}

// LifecycleStatistics counts what lifecycle rules have done on one node since it started.
type LifecycleStatistics struct {
	Expiries       uint64 // Of versions, delete markers and uploads.
	CompletedScans uint64 // Each covers one bucket in one shard.
}

type lifecycleCounters struct{ expiries, completedScans atomic.Uint64 }

// GetLifecycleStatistics returns the current counts.
func (s *Service) GetLifecycleStatistics() LifecycleStatistics {
	return LifecycleStatistics{Expiries: s.lifecycle.expiries.Load(), CompletedScans: s.lifecycle.completedScans.Load()}
}

// lifecycleScanner applies lifecycle rules to the versions in a shard. Ages end at
// midnight UTC, so it scans each bucket once a day, and again when its rules change.
type lifecycleScanner struct {
	*worker
	day               int64
	scans             map[object.BucketID]*bucketScan // Of day.
	completedRevision uint64                          // A catalog revision whose buckets have all been scanned on day.
}

// mayExpire reports whether the shard holds the active epoch and has every change of the older ones.
func (w *worker) mayExpire(configuration *control.Configuration) bool {
	return w.Shard.HoldsEpoch() && w.Shard.GetEpoch() == configuration.Epoch && mayDeleteByAge(configuration)
}

func (l *lifecycleScanner) expireVersions(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	configuration := l.options.GetConfiguration()
	if !l.mayExpire(configuration) || !configuration.HasLifecycleRules() {
		l.scans = nil
		return nil
	}
	now, err := l.readAgeClock(ctx, configuration)
	if err != nil {
		return err
	}
	if day := now.Earliest.UnixMilli() / lifecycle.Day; l.scans == nil || day != l.day {
		l.startDay(day)
	}
	if l.completedRevision == configuration.CatalogRevision {
		return nil
	}
	for bucket := range configuration.IterateLifecycleBuckets() {
		if err := l.scanBucket(ctx, bucket.ID); err != nil {
			return err
		}
	}
	l.completedRevision = configuration.CatalogRevision
	return nil
}

func (l *lifecycleScanner) startDay(day int64) {
	l.day, l.scans, l.completedRevision = day, map[object.BucketID]*bucketScan{}, 0
}

// scanBucket starts or resumes the day's scan of a bucket, and runs it to its end.
func (l *lifecycleScanner) scanBucket(ctx context.Context, id object.BucketID) error {
	for {
		configuration := l.options.GetConfiguration()
		if !l.mayExpire(configuration) {
			return control.ErrNotPrimary
		}
		bucket := configuration.FindBucketByID(id)
		if bucket == nil {
			return nil
		}
		if l.scans[id] == nil || l.scans[id].isOutdated(bucket) {
			l.scans[id] = newBucketScan(bucket)
		}
		scan := *l.scans[id] // The position advances only once its expiries are committed.
		if scan.hasEnded() {
			return nil
		}
		var expiries []shard.Expiry
		err := l.options.Scheduler.RunSlice(ctx, func() (err error) {
			expiries, err = scan.findExpiries(l.Shard, l.day*lifecycle.Day)
			return err
		})
		if err == nil && len(expiries) > 0 {
			err = l.commitExpiries(ctx, configuration, bucket, expiries...)
		}
		if err != nil {
			return err
		}
		if l.scans[id] = &scan; scan.hasEnded() {
			l.lifecycle.completedScans.Add(1)
		}
	}
}

// commitExpiries commits what was decided under configuration, if the node holds the lease of its epoch.
func (w *worker) commitExpiries(ctx context.Context, configuration *control.Configuration, bucket *control.Bucket, expiries ...shard.Expiry) error {
	now, err := w.readAgeClock(ctx, configuration)
	if err != nil {
		return err
	}
	epoch, err := w.options.Control.AcquireWrite(ctx)
	if err != nil {
		return err
	}
	defer w.options.Control.ReleaseWrite()
	if epoch != configuration.Epoch {
		return control.ErrNotPrimary
	}
	ctx, cancel := context.WithTimeout(ctx, expiryTimeout)
	defer cancel()
	if configuration.ClusterVersion < release.VersionKeyUnits { // An older replica would ignore IfNewer.
		for index := range expiries {
			expiries[index].Condition.IfNewer = nil
		}
	}
	// The date of a delete marker starts the age of the version beneath it.
	command := &shard.ExpireObjects{Epoch: epoch, Revision: configuration.CatalogRevision, Time: now.Median.UnixMilli(), MarkerOwner: bucket.Owner, Expiries: expiries}
	command.ClusterVersion = configuration.ClusterVersion
	appliedCount, err := w.Propose(ctx, shard.EncodeCommand(command))
	if err == nil {
		w.lifecycle.expiries.Add(appliedCount.(uint64))
	}
	return err
}
