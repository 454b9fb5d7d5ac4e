package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/lifecycle"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	lifecycleInterval = 5 * time.Second
	// expiryTimeout bounds how long a switchover waits for a batch of expiries.
	expiryTimeout = 2 * time.Second
)

// Control is the part of *control.Client that lifecycle rules need.
type Control interface {
	AcquireWrite(ctx context.Context) (object.Epoch, error)
	ReleaseWrite()
	ReadMajorityTime(ctx context.Context) (time.Time, error)
}

// lifecycleScanner applies lifecycle rules to the versions in a shard. Ages end at
// midnight UTC, so it scans each bucket once a day, and again when its rules change.
type lifecycleScanner struct {
	*worker
	day               int64
	scans             map[object.BucketID]*bucketScan // Of day.
	completedRevision uint64                          // A catalog revision whose buckets have all been scanned on day.
}

// mayExpire reports whether the shard is the primary's and has every change of the older
// epochs. Before that, an expiry of a stale object would supersede its unshipped replacement.
func (w *worker) mayExpire(configuration *control.Configuration) bool {
	return w.Shard.HoldsEpoch() && w.Shard.GetEpoch() == configuration.Epoch && !configuration.HasUndrainedEpoch()
}

func (l *lifecycleScanner) expireVersions(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	configuration := l.options.GetConfiguration()
	if !l.mayExpire(configuration) || !configuration.HasLifecycleRules() {
		l.scans = nil
		return nil
	}
	now, err := l.options.Control.ReadMajorityTime(ctx)
	if err != nil {
		return err
	}
	if day := now.UnixMilli() / lifecycle.Day; l.scans == nil || day != l.day {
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
		l.scans[id] = &scan
	}
}

// abortIfExpired applies a lifecycle rule's expiry to an upload.
func (w *worker) abortIfExpired(ctx context.Context, configuration *control.Configuration, bucket *control.Bucket, upload *shard.Upload, expiry lifecycle.Expiry) error {
	if !w.mayExpire(configuration) {
		return nil
	}
	if now, err := w.options.Control.ReadMajorityTime(ctx); err != nil || !expiry.IsDue(now.UnixMilli()) {
		return err
	}
	return w.commitExpiries(ctx, configuration, bucket, shard.Expiry{Key: upload.Key, UploadID: &upload.ID})
}

// commitExpiries commits what was decided under configuration, if the node holds the lease of its epoch.
func (w *worker) commitExpiries(ctx context.Context, configuration *control.Configuration, bucket *control.Bucket, expiries ...shard.Expiry) error {
	majorityTime, err := w.options.Control.ReadMajorityTime(ctx)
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
	// A delete marker with too early a date would shorten the retention of the version beneath it.
	now := max(majorityTime.UnixMilli(), w.options.Now().UnixMilli())
	return w.Commit(ctx, &shard.ExpireObjects{Epoch: epoch, Revision: configuration.CatalogRevision, Time: now, MarkerOwner: bucket.Owner, Expiries: expiries})
}
