package replication

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/shard"
)

// errNoRetrySlot ends a shipment that has failed while maxRetryingEntries others of the node await a retry.
var errNoRetrySlot = errors.New("no retry slot is free")

// retryQueue holds the positions of the deferred entries of one priority whose shipments have ended with errNoRetrySlot.
// Such an entry holds no slot and no goroutine, so any number of them can wait. It is safe for concurrent use.
type retryQueue struct {
	mutex     sync.Mutex
	positions []uint64
}

func (q *retryQueue) addPosition(position uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.positions = append(q.positions, position)
}

func (q *retryQueue) takePositions() (positions []uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	positions, q.positions = q.positions, nil
	return positions
}

// retryOverflow is the state of a worker's entries that have found no retry slot.
type retryOverflow struct {
	queues [shard.PriorityCount]retryQueue
	length atomic.Int64 // Of all queues, with the positions that runQueuedRetries has taken and not yet started.
	// isRefused is set from the refusal of a queued entry until the next successful shipment.
	isRefused atomic.Bool
}

// queueRetries ends the shipments of entries, and leaves them to runQueuedRetries.
func (w *worker) queueRetries(entries []shard.DeferredEntry) {
	w.addQueuedRetries(int64(len(entries)))
	for _, deferred := range entries {
		w.overflow.queues[deferred.Priority].addPosition(deferred.Entry.Position)
	}
}

func (w *worker) addQueuedRetries(count int64) {
	w.overflow.length.Add(count)
	w.counters.queuedRetries.Add(count)
}

// runQueuedRetries passes each queued entry of priority to startShipment, until that fails or ctx ends.
func (w *worker) runQueuedRetries(ctx context.Context, priority shard.Priority, startShipment func(shard.DirtyEntry) error) {
	for queue := &w.overflow.queues[priority]; wait.Sleep(ctx, maxWaitingBackoff) == nil; {
		for _, position := range queue.takePositions() {
			entries, err := w.Shard.ListDeferred(priority, position, 1)
			if err != nil {
				w.LogFailure("read a deferred object", err)
				queue.addPosition(position)
				continue
			}
			if len(entries) > 0 && entries[0].Position == position && startShipment(entries[0]) != nil {
				return
			}
			w.addQueuedRetries(-1)
		}
	}
}

// paceAdmission limits new shipments like retries while the peer refuses more content than the retry slots hold.
func (w *worker) paceAdmission(ctx context.Context) error {
	if !w.overflow.isRefused.Load() {
		return nil
	}
	return w.refusals.waitForRetry(ctx, minPacedRefusalCount)
}
