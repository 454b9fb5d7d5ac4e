package gateway

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A node that cannot keep up queues what it completes in maxQueueDelay, within
	// these bounds. At its peak rate, the upper one is a queue of about 200 ms.
	minSustainedRequests, maxSustainedRequests = 256, 2048
	maxQueueDelay                              = time.Second
	rateInterval                               = 250 * time.Millisecond
	// maxListingDelay replaces maxQueueDelay for listings. They wait for the slowest node, and
	// must not fill the queue for which other requests are refused.
	maxListingDelay = 250 * time.Millisecond
	// maxPendingListings bounds a burst, so that it ends before its listings time out.
	maxPendingListings = 1024
	// burstTimeout is how long such a limit may be exceeded. It lets a node absorb
	// an election or a switchover, and then work off the queue.
	burstTimeout = 1500 * time.Millisecond
	// recoveryPeriod is how long the limit must hold for a burst to end. Replies
	// arrive in batches, so the queue dips even under overload.
	recoveryPeriod = 500 * time.Millisecond
	// requestSlotsPerThread is how many requests of a busy node start in one pass over the run queue.
	requestSlotsPerThread = 16
)

// overloadDetector tells a burst from sustained overload.
type overloadDetector struct {
	maxDelay time.Duration

	mutex                        sync.Mutex
	burstStartedAt, lastExcessAt time.Time

	limit                int64
	intervalStartedAt    time.Time
	completedAtLastStart uint64
}

// isOverloaded reports whether queueLength has exceeded the limit for longer
// than burstTimeout. completedCount is cumulative.
func (d *overloadDetector) isOverloaded(queueLength int64, completedCount uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if elapsed := now.Sub(d.intervalStartedAt); elapsed >= rateInterval {
		d.limit = maxSustainedRequests
		// A stall has no rate, and neither has an interval in which the node was mostly not busy.
		if count := completedCount - d.completedAtLastStart; count > 0 && elapsed < burstTimeout {
			d.limit = min(d.limit, int64(float64(count)*float64(d.maxDelay)/float64(elapsed)))
		}
		d.intervalStartedAt, d.completedAtLastStart = now, completedCount
	}
	if queueLength < d.limit {
		return false
	}
	if now.Sub(d.lastExcessAt) > recoveryPeriod {
		d.burstStartedAt = now
	}
	d.lastExcessAt = now
	return now.Sub(d.burstStartedAt) > burstTimeout
}

// AdmitRequest returns ErrOverloaded if the node's queue is too long for another
// request. Call it before any other work, so that a refusal is cheap.
//
// On a busy node, it makes the request wait for the processor here, where it
// counts toward the queue, and not in the run queue or a socket, where it would not.
func (g *Gateway) AdmitRequest() error {
	a := g.admission
	queueLength := a.pendingCount.Load() - a.exemptCount.Load() + a.throttledCount.Load()
	if queueLength < minSustainedRequests {
		return nil
	}
	if a.overload.isOverloaded(queueLength, a.completedCount.Load()) {
		return a.refuseRequest()
	}
	a.throttledCount.Add(1)
	defer a.throttledCount.Add(-1)
	a.throttle.YieldProcessor()
	return nil
}

// listingQueue counts the listings in progress at a gateway.
type listingQueue struct {
	pendingCount   atomic.Int64
	completedCount atomic.Uint64
	overload       overloadDetector
}

// beginListing admits one listing, which endListing ends. It refuses before any node is asked.
func (a *admission) beginListing() error {
	queue := &a.listings
	length := queue.pendingCount.Load()
	if length >= maxPendingListings || length >= minSustainedRequests && queue.overload.isOverloaded(length, queue.completedCount.Load()) {
		return a.refuseRequest()
	}
	queue.pendingCount.Add(1)
	a.exemptCount.Add(1)
	return nil
}

func (a *admission) endListing() {
	a.exemptCount.Add(-1)
	a.listings.pendingCount.Add(-1)
	a.listings.completedCount.Add(1)
}
