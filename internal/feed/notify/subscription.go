package notify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/feed/feedrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	batchLength, batchBytes = 512, 1 << 20
	// batchDelay lets the events of a busy shard share a request.
	batchDelay                   = 10 * time.Millisecond
	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 5 * time.Second
	// refreshDelay separates the last event of a subscription from the last record of its position.
	refreshDelay = time.Minute
	// peerRecordTimeout covers several attempts of the previous primary to log its last position in this cluster.
	peerRecordTimeout = 5 * recordInterval
)

// errNotReady is no failure of the target.
var errNotReady = errors.New("the shard cannot deliver yet")

// Status describes the deliveries from one bucket to one target.
type Status struct {
	Bucket string `json:"bucket"`
	Target string `json:"target"`
	// LagEvents counts the entries of the feed that are not delivered yet, including those that no rule selects.
	LagEvents  uint64  `json:"lag_events"`
	LagSeconds float64 `json:"lag_seconds"` // The age of the oldest undelivered event.
	// FailureCount and LastError describe the attempts since the last success.
	FailureCount uint64 `json:"failure_count"`
	LastError    string `json:"last_error,omitempty"`
}

// Add adds the status of another shard.
func (s *Status) Add(other Status) {
	if other.FailureCount > 0 {
		s.LastError = other.LastError
	}
	s.LagEvents, s.LagSeconds, s.FailureCount = s.LagEvents+other.LagEvents, max(s.LagSeconds, other.LagSeconds), s.FailureCount+other.FailureCount
}

// subscription delivers the events of one shard and bucket to one target.
type subscription struct {
	*worker
	key subscriptionKey

	// worker.subscriptionsMutex guards these.
	stop      context.CancelFunc // Nil unless deliverEvents runs.
	needsRead bool               // Even if the feed has no new entry.
	isRemoved bool

	needsRecord atomic.Bool // After the next read, even if that finds no entry.
	// isInherited says that delivery is from an earlier leader, which may have ended before the peer logged it. Only deliverEvents changes it.
	isInherited bool
	// peerRecordDeadline ends the wait for the peer's Delivery, if delivery precedes an epoch of the peer. Only deliverEvents changes it.
	peerRecordDeadline time.Time

	progressMutex sync.Mutex
	// delivery has no Cluster until the first read. Only deliverEvents changes it.
	delivery   feed.Delivery
	status     Status
	nextIndex  uint64    // Of the first undelivered entry in this cluster's feed.
	oldestTime time.Time // Of that entry; zero while the deliveries are caught up.
}

func newSubscription(w *worker, key subscriptionKey, bucketName string) *subscription {
	s := &subscription{worker: w, key: key, needsRead: true, status: Status{Bucket: bucketName, Target: key.target}}
	log := w.Shard.OpenFeed(key.bucket)
	if stored := log.FindDelivery(key.target); log.ID == key.feedID && stored.Revision == key.start.Revision {
		s.delivery, s.isInherited = stored, log.Tail > log.Start || stored.Position.Index > 0
	}
	s.nextIndex = log.Tail
	return s
}

func (s *subscription) getStatus() Status {
	s.progressMutex.Lock()
	defer s.progressMutex.Unlock()
	status, tail := s.status, s.Shard.OpenFeed(s.key.bucket).Tail
	if status.LagEvents = tail - min(tail, s.nextIndex); !s.oldestTime.IsZero() {
		status.LagSeconds = max(0, s.options.Now().Sub(s.oldestTime).Seconds())
	}
	return status
}

func (s *subscription) getNextIndex() (index uint64) {
	s.updateProgress(func() { index = s.nextIndex })
	return index
}

func (s *subscription) updateProgress(update func()) {
	s.progressMutex.Lock()
	defer s.progressMutex.Unlock()
	update()
}

// deliverEvents returns once the target has every entry, or ctx ends.
func (s *subscription) deliverEvents(ctx context.Context) {
	for retryDelay := minRetryDelay; ctx.Err() == nil; {
		switch isCaughtUp, err := s.deliverBatch(ctx); {
		case errors.Is(err, errNotReady) || ctx.Err() != nil:
			_ = wait.Sleep(ctx, minRetryDelay)
		case err != nil:
			s.failureCount.Add(1)
			s.updateProgress(func() { s.status.FailureCount, s.status.LastError = s.status.FailureCount+1, err.Error() })
			s.LogFailure("deliver notifications to target "+s.key.target, err)
			_ = wait.Sleep(ctx, retryDelay)
			retryDelay = min(2*retryDelay, maxRetryDelay)
		case isCaughtUp:
			return
		default:
			retryDelay = minRetryDelay
		}
	}
}

// deliverBatch advances s.delivery only once the target has acknowledged the whole batch.
func (s *subscription) deliverBatch(ctx context.Context) (isCaughtUp bool, err error) {
	configuration := s.options.GetConfiguration()
	bucket := configuration.FindBucketByID(s.key.bucket)
	if bucket == nil || !s.canDeliver() || s.Shard.OpenFeed(s.key.bucket).ID != s.key.feedID {
		return false, errNotReady
	}
	mayPrecedeRepeats, err := s.checkPeerRecord(configuration)
	if err != nil {
		return false, err
	}
	next := feed.Delivery{
		Target: s.key.target, Revision: s.key.start.Revision, Epoch: s.key.epoch, Cluster: s.options.Cluster,
		Incarnations: max(s.delivery.Incarnations, feedrpc.SumIncarnations(configuration, s.ID)),
	}
	query := feed.Query{
		Bucket: s.key.bucket, FeedID: s.key.feedID, Start: feed.StartAfterSeen, Position: s.delivery.Position,
		MaxCount: batchLength, MaxBytes: batchBytes, IsVersioned: bucket.IsVersioned(),
	}
	isRestored := s.delivery.Cluster != 0 && next.Incarnations > s.delivery.Incarnations
	if s.delivery.Cluster == 0 {
		// This read only finds the position, so that a target that is dead from the start still learns of a gap.
		query.Start, query.Position.Index, query.MaxCount = feed.StartAtRevision, s.key.start.Revision, 0
	} else if s.delivery.Cluster == s.options.Cluster && !isRestored {
		query.Start = feed.StartAtIndex
	}
	batch, err := feedrpc.ReadBatch(s.Shard, &query)
	if err != nil {
		return false, err
	}
	if count := len(batch.Changes); count > 0 {
		s.updateProgress(func() { s.nextIndex, s.oldestTime = batch.Start, time.UnixMilli(batch.Changes[0].Time) })
		if batch.Changes[count-1].Revision > configuration.CatalogRevision { // The rules may have changed.
			return false, errNotReady
		}
	}
	destination, err := s.getSender(s.key.target)
	if err != nil {
		return false, err
	}
	records := s.makeRecords(bucket, batch.Changes)
	messages := encodeRecords(destination, records)
	if isRestored || mayPrecedeRepeats || (s.delivery.Cluster == 0 && s.mayHaveMissedStart(next.Incarnations)) || batch.Gap != feed.GapNone {
		reason := fmt.Sprintf("events of shard %d have expired, or the shard was restored or rebuilt, or missed the start of its feed or of the rule", s.ID)
		if mayPrecedeRepeats {
			reason = fmt.Sprintf("the previous primary may have repeated outdated events of shard %d, and has not reported its position", s.ID)
		}
		messages = append([][]byte{encodeNotice("epochstore:Reconcile", bucket.Name, reason, s.options.Now())}, messages...)
	}
	if len(messages) > 0 {
		if err := destination.sendMessages(ctx, messages); err != nil {
			return false, err
		}
	}
	s.deliveredCount.Add(uint64(len(records)))
	next.Position = batch.Next
	hasAdvanced := s.delivery.Cluster == 0 || batch.Next.Index != batch.Start || len(messages) > 0 || s.isInherited
	s.isInherited = false
	s.updateProgress(func() {
		if s.delivery, s.nextIndex, s.status.FailureCount, s.status.LastError = next, next.Position.Index, 0, ""; batch.LagCount == 0 {
			s.oldestTime = time.Time{}
		}
	})
	if s.needsRecord.Swap(false) || hasAdvanced {
		for _, running := range s.recorders {
			running.markDue(s)
		}
	}
	if hasAdvanced {
		err = s.scheduleRefresh(s)
	}
	return batch.LagCount == 0, err
}

// mayHaveMissedStart reports whether the entries from the rules' revision on may lack a change that became readable after it.
// incarnations is feed.Delivery.Incarnations. Each cluster starts at 1; above their sum, the shard may have lost its Delivery together with delivered changes.
func (s *subscription) mayHaveMissedStart(incarnations uint64) bool {
	start := s.key.start
	if start.Epoch == s.key.epoch { // This primary started its feed before it acknowledged the rules.
		return false
	}
	// A change that was undrained then precedes that revision in the feed of its own cluster.
	return incarnations > uint64(len(topology.Clusters)) || start.HasUndrainedEpoch || s.Shard.OpenFeed(s.key.bucket).FloorRevision >= start.Revision
}

// checkPeerRecord reports whether the peer has been the primary since s.delivery. It may then have repeated a key's earlier events without
// the later ones, which this cluster has passed. The peer's own Delivery corrects that, so the result is errNotReady for up to peerRecordTimeout.
func (s *subscription) checkPeerRecord(configuration *control.Configuration) (mayPrecedeRepeats bool, err error) {
	if !s.precedesPeerEpoch(configuration) {
		return false, nil
	}
	log := s.Shard.OpenFeed(s.key.bucket)
	if stored := log.FindDelivery(s.key.target); stored.Revision == s.delivery.Revision && stored.Epoch > s.delivery.Epoch {
		s.updateProgress(func() { s.delivery = stored })
		return s.checkPeerRecord(configuration)
	}
	if s.peerRecordDeadline.IsZero() {
		s.peerRecordDeadline = time.Now().Add(peerRecordTimeout)
	}
	if time.Now().Before(s.peerRecordDeadline) {
		return false, errNotReady
	}
	return true, nil
}

// precedesPeerEpoch reports whether s.delivery has passed an entry, and the peer has had an epoch between its epoch and that of s.
func (s *subscription) precedesPeerEpoch(configuration *control.Configuration) bool {
	return s.delivery.Epoch < s.key.epoch && s.delivery.Position.Index > 0 && slices.ContainsFunc(configuration.Epochs, func(record control.EpochRecord) bool {
		return s.delivery.Epoch < record.Epoch && record.Epoch < s.key.epoch && topology.GetOwner(record.Epoch) != s.options.Cluster
	})
}
