package maintenance

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/lifecycle"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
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
// midnight UTC, so it scans each bucket once a day, and again when its rules, its undrained keys or the epoch change.
type lifecycleScanner struct {
	*worker
	day                int64
	epoch              object.Epoch
	scans              map[object.BucketID]*bucketScan // Of day and epoch.
	completedRevisions scanRevisions                   // Of a configuration whose buckets have all been scanned on day.
}

// scanRevisions changes with the buckets' rules, their undrained keys and the shard's reconciliation.
type scanRevisions struct {
	catalog, configuration uint64
	unreconciledEpoch      object.Epoch
}

// holdsActiveEpoch reports whether the shard may issue versions in the epoch of configuration. A restored shard must be reconciled first.
func (w *worker) holdsActiveEpoch(configuration *control.Configuration) bool {
	return w.Shard.HoldsEpoch() && w.Shard.GetEpoch() == configuration.Epoch && w.Shard.IsReconciled(w.Group.GetStatus().GetIncarnation())
}

// findUnreconciledEpoch returns the epoch of the primary's forced failover while the shard may
// hold older versions whose tombstones the peer has collected. Otherwise it returns zero.
func (w *worker) findUnreconciledEpoch(configuration *control.Configuration) object.Epoch {
	incarnation := configuration.GetForcedIncarnation()
	if w.Shard.IsReconciled(incarnation) {
		return 0
	}
	return object.Epoch(incarnation) // At least the forced epoch: see RequestCompleteCopy.
}

func (l *lifecycleScanner) expireVersions(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	configuration := l.options.GetConfiguration()
	if !l.holdsActiveEpoch(configuration) || !configuration.HasLifecycleRules() {
		l.scans = nil
		return nil
	}
	now, err := l.options.Control.ReadMajorityTime(ctx)
	if err != nil {
		return err
	}
	if day := now.Earliest.UnixMilli() / lifecycle.Day; l.scans == nil || day != l.day || configuration.Epoch != l.epoch {
		l.startDay(day)
		l.epoch = configuration.Epoch
	}
	revisions := scanRevisions{catalog: configuration.CatalogRevision, configuration: configuration.Revision, unreconciledEpoch: l.findUnreconciledEpoch(configuration)}
	if l.completedRevisions == revisions {
		return nil
	}
	for bucket := range configuration.IterateLifecycleBuckets() {
		if err := l.scanBucket(ctx, bucket.ID); err != nil {
			return err
		}
	}
	l.completedRevisions = revisions
	return nil
}

func (l *lifecycleScanner) startDay(day int64) {
	l.day, l.scans, l.completedRevisions = day, map[object.BucketID]*bucketScan{}, scanRevisions{}
}

// scanBucket starts or resumes the day's scan of a bucket, and runs it to its end.
func (l *lifecycleScanner) scanBucket(ctx context.Context, id object.BucketID) error {
	for {
		configuration := l.options.GetConfiguration()
		if !l.holdsActiveEpoch(configuration) {
			return control.ErrNotPrimary
		}
		bucket := configuration.FindBucketByID(id)
		// A stale version would make the one beneath it noncurrent. Without versioning, expiring a stale object only repeats its delete.
		if bucket == nil || (bucket.Versioning != "" && bucket.CreationEpoch < l.findUnreconciledEpoch(configuration)) {
			return nil
		}
		if undrainedKeys := configuration.FindUndrainedKeys(bucket); l.scans[id] == nil || l.scans[id].isOutdated(bucket, undrainedKeys) {
			l.scans[id] = newBucketScan(bucket, undrainedKeys)
		}
		scan := *l.scans[id] // The position advances only once its expiries are committed.
		if scan.hasEnded() {
			return nil
		}
		var expiries []shard.Expiry
		var stepDuration time.Duration
		err := l.options.Scheduler.RunSlice(ctx, func() (err error) {
			start := time.Now()
			expiries, err = scan.findExpiries(l.Shard, l.day*lifecycle.Day)
			stepDuration = time.Since(start)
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
		if err := l.options.Scheduler.PauseScan(ctx, stepDuration); err != nil {
			return err
		}
	}
}

// commitExpiries commits what was decided under configuration, if the node holds the lease of its epoch.
func (w *worker) commitExpiries(ctx context.Context, configuration *control.Configuration, bucket *control.Bucket, expiries ...shard.Expiry) error {
	now, err := w.options.Control.ReadMajorityTime(ctx)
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
	command.ClusterVersion, command.HoldEpoch = configuration.ClusterVersion, configuration.GetHoldEpoch(now.Median)
	if bucket.GuardsLocks() {
		command.LockTime = now.Earliest.UnixMilli()
	}
	appliedCount, err := w.Propose(ctx, shard.EncodeCommand(command))
	if err == nil {
		w.lifecycle.expiries.Add(appliedCount.(uint64))
	}
	return err
}
