package replication

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// maxShipmentsInFlight applies to each shard and priority. The link window
	// limits the bytes.
	maxShipmentsInFlight = 64
	// maxRetryingEntries is the number of failed entries that a node can set
	// aside for a retry while it ships others.
	maxRetryingEntries = 8192
	maxShipmentBackoff = 10 * time.Second
	// settleDelay lets the entries of several shipments share one command.
	settleDelay = 20 * time.Millisecond
)

// runContentLane ships the deferred entries of one priority, in order and concurrently.
func (w *worker) runContentLane(ctx context.Context, priority shard.Priority) {
	var shipments sync.WaitGroup
	defer shipments.Wait()
	slots := make(chan struct{}, maxShipmentsInFlight)
	for next := uint64(0); ; {
		entries, err := w.Shard.ListDeferred(priority, next, maxShipmentsInFlight)
		if err != nil {
			w.Logger.Error("cannot list deferred objects", "error", err)
		}
		for _, entry := range entries {
			if acquire(ctx, slots) != nil || priority == shard.PriorityNormal && w.waitForOfferLane(ctx) != nil {
				return
			}
			shipments.Go(func() { w.shipDeferred(ctx, priority, &entry, slots) })
			next = entry.Position + 1
		}
		for len(entries) == 0 {
			select {
			case <-ctx.Done():
				return
			case <-w.deferredWake[priority]:
			case <-time.After(heartbeatInterval): // An acknowledgement can commit after its proposer gave up.
			}
			if w.Shard.GetDeferredCount() > 0 {
				break
			}
		}
	}
}

// waitForOfferLane returns once the offer lane has no more to send than fits in
// flight. Until then bodies would take the link and the receiver's pace from
// deletes and revocations.
func (w *worker) waitForOfferLane(ctx context.Context) error {
	for {
		if head, claimed, _ := w.Shard.GetDirtyRange(); claimed-head <= maxOffersInFlight {
			return nil
		}
		if err := wait.Sleep(ctx, acknowledgeInterval); err != nil {
			return err
		}
	}
}

// shipDeferred retries entry until it is settled. It holds one of slots when it
// is called and during each attempt, but not between attempts.
func (w *worker) shipDeferred(ctx context.Context, priority shard.Priority, entry *shard.DirtyEntry, slots chan struct{}) {
	for backoff := retryDelay; w.waitForPeer(ctx) == nil; backoff = min(2*backoff, maxShipmentBackoff) {
		record, outcome, err := w.shipObject(ctx, shipment{key: entry.Key, priority: priority})
		if err == nil {
			<-slots
			settled := shard.SettledEntry{Priority: priority, Position: entry.Position}
			if record != nil {
				settled.Settlement = w.describeSettlement(entry, record, outcome)
			}
			w.settleDeferred(ctx, settled)
			return
		}
		w.counters.shippingFailures.Add(1)
		if backoff == maxShipmentBackoff {
			w.Logger.Warn("cannot ship object; it stays in the backlog", "bucket", entry.Key.Bucket, "key", entry.Key.Name, "error", err)
		}
		if acquire(ctx, w.retrySlots) != nil {
			return
		}
		<-slots
		if err = wait.Sleep(ctx, backoff); err == nil {
			err = acquire(ctx, slots)
		}
		<-w.retrySlots
		if err != nil {
			return
		}
	}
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

// lockKey waits until no other shipment of key is in flight, so that the same
// content does not cross the link twice.
func (w *worker) lockKey(ctx context.Context, key object.Key) (unlock func(), err error) {
	for {
		w.mutex.Lock()
		ended, isShipping := w.shippingKeys[key]
		if !isShipping {
			ended = make(chan struct{})
			w.shippingKeys[key] = ended
			w.mutex.Unlock()
			return func() {
				w.mutex.Lock()
				defer w.mutex.Unlock()
				delete(w.shippingKeys, key)
				close(ended)
			}, nil
		}
		w.mutex.Unlock()
		select {
		case <-ended:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
