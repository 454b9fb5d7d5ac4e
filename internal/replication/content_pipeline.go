package replication

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// maxRetryingEntries is the number of failed shipments of a node that keep their goroutine and backoff. Further ones enter a retryQueue.
	maxRetryingEntries = 8192
	maxShipmentBackoff = 10 * time.Second
	// maxWaitingBackoff bounds the time between two attempts to ship a record that waits for another version.
	maxWaitingBackoff = time.Second
	// maxQueuedPromotions bounds the promoted objects that wait for a slot. Further ones keep their position.
	maxQueuedPromotions = 1024
	// settleDelay lets the entries of several shipments share one command.
	settleDelay = 20 * time.Millisecond
)

// runContentPipeline ships the deferred entries of one priority concurrently, in the order of deferredCursor.
func (w *worker) runContentPipeline(ctx context.Context, priority shard.Priority) {
	var shipments sync.WaitGroup
	defer shipments.Wait()
	slots, adaptSlots := newShipmentSlots()
	startShipment := func(entry shard.DirtyEntry) error {
		if err := w.paceAdmission(ctx); err != nil {
			return err
		}
		if err := wait.AcquireSlot(ctx, slots); err != nil {
			return err
		}
		if deferred := (shard.DeferredEntry{Priority: priority, Entry: entry}); w.shipments.admitEntry(deferred) {
			shipments.Go(func() { w.shipKey(ctx, entry.Key, []shard.DeferredEntry{deferred}, slots) })
		} else {
			<-slots
		}
		return nil
	}
	shipments.Go(func() { w.runQueuedRetries(ctx, priority, startShipment) })
	for cursor := (deferredCursor{shard: w.Shard, priority: priority}); ; {
		adaptSlots(w.progress.getRoundTrip())
		entries, err := cursor.listEntries()
		if err != nil {
			w.Logger.Error("cannot list deferred objects", "error", err)
		}
		for _, entry := range entries {
			if startShipment(entry) != nil {
				return
			}
		}
		for len(entries) == 0 {
			select {
			case <-ctx.Done():
				return
			case <-w.deferredWake[priority]:
			case <-time.After(heartbeatInterval): // An acknowledgement can commit after its proposer stopped waiting.
			}
			if w.Shard.GetDeferredCount() > 0 {
				break
			}
		}
	}
}

// requestPromotion moves the content of key to the front of priority. It does not block.
func (w *worker) requestPromotion(key object.Key, priority shard.Priority) {
	select {
	case w.promotions[priority] <- key:
	default:
	}
}

// runPromotions ships the objects of requestPromotion. Their entries are settled when the pipelines reach them.
func (w *worker) runPromotions(ctx context.Context, priority shard.Priority) {
	var shipments sync.WaitGroup
	defer shipments.Wait()
	for slots := make(chan struct{}, maxShipmentsInFlight); wait.AcquireSlot(ctx, slots) == nil; {
		select {
		case <-ctx.Done():
			return
		case key := <-w.promotions[priority]:
			if w.shipments.promoteKey(key, priority) {
				shipments.Go(func() { w.shipKey(ctx, key, nil, slots) })
			} else {
				<-slots
			}
		}
	}
}

// shipKey ships key and settles entries, and then does so for the entries that were admitted meanwhile.
// It holds one of slots when it is called.
func (w *worker) shipKey(ctx context.Context, key object.Key, entries []shard.DeferredEntry, slots chan struct{}) {
	for {
		s := shipment{key: key}
		if len(entries) > 0 {
			s.deferred = &entries[0]
		}
		record, outcome, err := w.shipUntilMerged(ctx, s, slots)
		if errors.Is(err, errNoRetrySlot) {
			w.queueRetries(append(entries, w.shipments.abortShipment(key)...))
		}
		if err != nil {
			return
		}
		for _, deferred := range entries {
			w.settleDeferred(ctx, shard.SettledEntry{
				Priority: deferred.Priority, Position: deferred.Entry.Position,
				Result: w.Shard.ComputeResult(&deferred.Entry, record, outcome), Offered: w.getOfferedVersions(record),
			})
		}
		if entries = w.shipments.endShipment(s.key); len(entries) == 0 || wait.AcquireSlot(ctx, slots) != nil {
			return
		}
	}
}

// selectContentClass returns the class of a shipment. A primary's content must keep up with its users.
func (w *worker) selectContentClass(priority shard.Priority) scheduler.Class {
	switch {
	case priority == shard.PriorityUrgent:
		return scheduler.ClassUrgent
	case topology.GetOwner(w.Shard.GetEpoch()) == w.cluster:
		return scheduler.ClassIngest
	}
	return scheduler.ClassDrain
}

// attemptShipment runs shipObject at the priority of the key. A promotion interrupts an attempt at normal
// priority, which may be queued behind every other body, and the transfer resumes as an urgent one.
func (w *worker) attemptShipment(ctx context.Context, s shipment) (*object.Record, shard.Outcome, error) {
	shipAtPriority := func(ctx context.Context, priority shard.Priority) (*object.Record, shard.Outcome, error) {
		s.priority = priority
		return w.shipObject(scheduler.WithClass(ctx, w.selectContentClass(priority)), &s)
	}
	interruptible, interrupt := context.WithCancel(ctx)
	defer interrupt()
	if w.shipments.beginAttempt(s.key, interrupt) == shard.PriorityNormal {
		record, outcome, err := shipAtPriority(interruptible, shard.PriorityNormal)
		if err == nil || interruptible.Err() == nil || ctx.Err() != nil {
			return record, outcome, err
		}
	}
	return shipAtPriority(ctx, shard.PriorityUrgent)
}

// shipUntilMerged repeats attemptShipment until it succeeds, ctx ends or no retry slot is free. It holds one of slots when it
// is called and during each attempt, but not afterwards. It never waits for a retry slot, because their holders wait for slots.
func (w *worker) shipUntilMerged(ctx context.Context, s shipment, slots chan struct{}) (*object.Record, shard.Outcome, error) {
	throttle, release := w.unitThrottles.acquireThrottle(s.key)
	defer release()
	s.throttle = throttle
	var readFailures readFailureTimer
	refusalCount := 0
	for backoff := retryDelay; w.waitForPeer(ctx) == nil; backoff = min(2*backoff, maxShipmentBackoff) {
		s.allowsPlaceholders = w.allowsPlaceholder(readFailures.getDuration())
		record, outcome, err := w.attemptShipment(ctx, s)
		readFailures.recordAttempt(err)
		if err == nil {
			<-slots
			w.overflow.isRefused.Store(false)
			w.refusals.recordSuccess(refusalCount)
			return record, outcome, nil
		}
		if refusalCount++; !isRefusal(err) {
			refusalCount = 0
		}
		if !errors.Is(err, errWaiting) {
			w.counters.shippingFailures.Add(1)
			if backoff == maxShipmentBackoff || errors.Is(err, errObjectDoesNotFit) {
				w.shipmentWarnings.Do(func() {
					w.Logger.Warn("cannot ship object; it stays in the backlog", "bucket", s.key.Bucket, "key", s.key.Name, "error", err)
				})
			}
		} else if backoff <= maxWaitingBackoff || len(slots) < cap(slots) {
			// The other version has been promoted, so it needs none of slots. But it may never ship, so a long wait must not block other keys.
			if backoff = min(backoff, maxWaitingBackoff); wait.Sleep(ctx, backoff) != nil {
				break
			}
			continue
		}
		<-slots
		select {
		case w.retrySlots <- struct{}{}:
		default:
			if isRefusal(err) {
				w.overflow.isRefused.Store(true)
			}
			return nil, 0, errNoRetrySlot
		}
		if errors.Is(err, errObjectDoesNotFit) {
			backoff = oversizedObjectBackoff
		}
		if err = wait.Sleep(ctx, backoff); err == nil {
			err = w.refusals.waitForRetry(ctx, refusalCount)
		}
		if err == nil {
			err = wait.AcquireSlot(ctx, slots)
		}
		<-w.retrySlots
		if err != nil {
			break
		}
	}
	return nil, 0, ctx.Err()
}

// settleDeferred clears a shipped entry. The caller that finds the buffer empty
// commits it for all who add to it during settleDelay.
func (w *worker) settleDeferred(ctx context.Context, settled shard.SettledEntry) {
	w.mutex.Lock()
	w.settledBuffer = append(w.settledBuffer, settled)
	isFirst := len(w.settledBuffer) == 1
	w.mutex.Unlock()
	if !isFirst || wait.Sleep(ctx, settleDelay) != nil {
		return
	}

	w.mutex.Lock()
	command := &shard.SettleDeferred{Entries: w.settledBuffer}
	w.settledBuffer = nil
	w.mutex.Unlock()
	for w.Commit(ctx, command) != nil {
		if wait.Sleep(ctx, retryDelay) != nil {
			return
		}
	}
}
