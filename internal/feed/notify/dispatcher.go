package notify

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/bucket/notification"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/feed/feedrpc"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// updateInterval bounds the delay before deliveries follow a change of the rules or of the primary.
	updateInterval = 250 * time.Millisecond
	// maxStartsPerDispatch spreads the first reads of a new leader's subscriptions, at one dispatch per batchDelay.
	maxStartsPerDispatch = 128
	// refreshScanInterval separates the searches for subscriptions whose last record is due.
	refreshScanInterval = 5 * time.Second
)

// worker runs the subscriptions of one shard during one term of leadership. A subscription
// has a goroutine only while it may have entries to deliver, and an idle one proposes nothing.
type worker struct {
	*Service
	*maintenance.Leader
	recorders  []*recorder
	goroutines sync.WaitGroup

	// changedMutex is taken by the goroutine that applies commands.
	changedMutex   sync.Mutex
	changedBuckets map[object.BucketID]struct{}
	changedSignal  chan struct{}

	// subscriptionsMutex guards these, and the fields of a subscription that say so.
	subscriptionsMutex sync.Mutex
	subscriptions      map[object.BucketID][]*subscription
	// refreshes holds the subscriptions that have advanced since their last record. See scheduleRefresh.
	refreshes map[*subscription]refreshCondition
}

// subscriptionKey holds everything that is constant in a subscription.
type subscriptionKey struct {
	bucket object.BucketID
	feedID uint64
	start  notification.Start
	target string
	epoch  object.Epoch
}

type refreshCondition struct {
	dueAt   time.Time
	shipped object.Version
}

func newWorker(service *Service, leader *maintenance.Leader) *worker {
	w := &worker{
		Service: service, Leader: leader, changedBuckets: map[object.BucketID]struct{}{}, changedSignal: make(chan struct{}, 1),
		subscriptions: map[object.BucketID][]*subscription{}, refreshes: map[*subscription]refreshCondition{},
	}
	for _, cluster := range topology.Clusters {
		w.recorders = append(w.recorders, newRecorder(w, cluster))
	}
	return w
}

// Run implements maintenance.Worker.
func (w *worker) Run(ctx context.Context) {
	defer w.goroutines.Wait()
	defer w.Shard.ObserveFeeds(w.markChanged)()
	for _, running := range w.recorders {
		w.goroutines.Go(func() { running.recordDeliveries(ctx) })
	}
	w.goroutines.Go(func() {
		w.RunPeriodically(ctx, maintenance.Task{Description: "refresh the positions of notification targets", Interval: refreshScanInterval, Run: w.startRefreshes})
	})
	ticker := time.NewTicker(updateInterval)
	defer ticker.Stop()
	for previous := (*control.Configuration)(nil); ctx.Err() == nil; {
		if configuration := w.options.GetConfiguration(); configuration != previous {
			w.followConfiguration(previous, configuration)
			previous = configuration
		}
		if w.canDeliver() && w.dispatchChanges(ctx) {
			_ = wait.Sleep(ctx, batchDelay)
			continue
		}
		select {
		case <-w.changedSignal:
			_ = wait.Sleep(ctx, batchDelay)
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (w *worker) canDeliver() bool {
	return w.options.IsPrimary() && w.Shard.IsReconciled(w.Group.GetStatus().GetIncarnation())
}

// markChanged is the worker's shard.FeedObserver.
func (w *worker) markChanged(bucket object.BucketID) {
	w.changedMutex.Lock()
	defer w.changedMutex.Unlock()
	w.changedBuckets[bucket] = struct{}{}
	wait.Notify(w.changedSignal)
}

func (w *worker) takeChangedBucket() (bucket object.BucketID, found bool) {
	w.changedMutex.Lock()
	defer w.changedMutex.Unlock()
	for bucket := range w.changedBuckets {
		delete(w.changedBuckets, bucket)
		return bucket, true
	}
	return 0, false
}

// dispatchChanges starts the subscriptions of changed buckets that have something to read. It reports whether more may remain.
func (w *worker) dispatchChanges(ctx context.Context) (hasMore bool) {
	for startCount := 0; startCount < maxStartsPerDispatch; startCount++ {
		bucket, found := w.takeChangedBucket()
		if !found {
			return false
		}
		log := w.Shard.OpenFeed(bucket)
		w.subscriptionsMutex.Lock()
		for _, s := range w.subscriptions[bucket] {
			if s.stop == nil && log.ID == s.key.feedID && (s.needsRead || s.getNextIndex() != log.Tail) {
				w.startSubscriptionLocked(ctx, s)
				startCount++
			}
		}
		w.subscriptionsMutex.Unlock()
	}
	return true
}

func (w *worker) startSubscriptionLocked(ctx context.Context, s *subscription) {
	ctx, cancel := context.WithCancel(ctx)
	s.stop, s.needsRead = cancel, false
	w.goroutines.Go(func() {
		s.deliverEvents(ctx)
		cancel()
		w.subscriptionsMutex.Lock()
		s.stop = nil
		w.subscriptionsMutex.Unlock()
		w.markChanged(s.key.bucket) // The dispatcher has ignored the changes since the last read.
	})
}

// followConfiguration creates and removes subscriptions. After a restore or a rebuild, each must read to send its notice.
func (w *worker) followConfiguration(previous, current *control.Configuration) {
	w.closeOutdatedSenders(current.NotificationTargets)
	isRestored := previous != nil && feedrpc.SumIncarnations(previous, w.ID) != feedrpc.SumIncarnations(current, w.ID)
	if previous != nil && !isRestored && previous.CatalogRevision == current.CatalogRevision && previous.Epoch == current.Epoch &&
		reflect.DeepEqual(previous.NotificationTargets, current.NotificationTargets) {
		return
	}
	w.subscriptionsMutex.Lock()
	defer w.subscriptionsMutex.Unlock()
	outdated := w.subscriptions
	w.subscriptions = make(map[object.BucketID][]*subscription, len(outdated))
	for bucket := range current.IterateFeedBuckets() {
		for _, target := range bucket.Notifications.ListTargets() {
			if current.NotificationTargets[target] == nil || current.GetPrimary() != w.options.Cluster {
				continue
			}
			key := subscriptionKey{bucket.ID, bucket.FeedID, bucket.Notifications.FindStart(target), target, current.Epoch}
			var s *subscription
			if index := slices.IndexFunc(outdated[bucket.ID], func(existing *subscription) bool { return existing.key == key }); index >= 0 {
				s = outdated[bucket.ID][index]
				outdated[bucket.ID] = slices.Delete(outdated[bucket.ID], index, index+1)
			} else {
				s = newSubscription(w, key, bucket.Name)
			}
			w.subscriptions[bucket.ID] = append(w.subscriptions[bucket.ID], s)
			if s.needsRead = s.needsRead || isRestored; s.needsRead {
				w.markChanged(bucket.ID)
			}
		}
	}
	for _, removed := range outdated {
		for _, s := range removed {
			w.removeSubscriptionLocked(s)
		}
	}
}

func (w *worker) removeSubscriptionLocked(s *subscription) {
	if s.isRemoved = true; s.stop != nil {
		s.stop()
	}
	delete(w.refreshes, s)
}

// scheduleRefresh records the position of s once more when the peer has its entries. Position.Seen then covers the peer's
// pages with them, so that a later primary neither repeats them nor takes their expiry for a gap. It also reaches a late feed.
func (w *worker) scheduleRefresh(s *subscription) error {
	version, err := w.Shard.ReadVersion()
	w.subscriptionsMutex.Lock()
	defer w.subscriptionsMutex.Unlock()
	if !s.isRemoved {
		w.refreshes[s] = refreshCondition{dueAt: time.Now().Add(refreshDelay), shipped: version}
	}
	return err
}

func (w *worker) startRefreshes(context.Context) error {
	status, err := w.Shard.GetStatus()
	if err != nil {
		return err
	}
	now := time.Now()
	w.subscriptionsMutex.Lock()
	defer w.subscriptionsMutex.Unlock()
	for s, condition := range w.refreshes {
		if now.After(condition.dueAt) && !condition.shipped.After(status.Shipped) {
			delete(w.refreshes, s)
			s.needsRead = true
			s.needsRecord.Store(true)
			w.markChanged(s.key.bucket)
		}
	}
	return nil
}
