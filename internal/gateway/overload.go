package gateway

import (
	"sync"
	"time"
)

const (
	// maxSustainedRequests bounds the pending requests of a node that cannot keep
	// up. At a node's peak rate, it is a queue of about 200 ms.
	maxSustainedRequests = 2048
	// burstTimeout is how long maxSustainedRequests may be exceeded. It lets a node
	// absorb an election or a switchover, and then work off the queue.
	burstTimeout = 1500 * time.Millisecond
	// recoveryPeriod is how long the limit must hold for a burst to end. Replies
	// arrive in batches, so the queue dips even under overload.
	recoveryPeriod = 500 * time.Millisecond
)

// burstTimer tells a burst from sustained overload.
type burstTimer struct {
	mutex                   sync.Mutex
	startedAt, lastExcessAt time.Time
}

// recordExcess records that the limit is exceeded now, and reports whether the
// burst has outlasted burstTimeout.
func (b *burstTimer) recordExcess() (isSustained bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if now.Sub(b.lastExcessAt) > recoveryPeriod {
		b.startedAt = now
	}
	b.lastExcessAt = now
	return now.Sub(b.startedAt) > burstTimeout
}

// CheckLoad returns ErrOverloaded if the node's queue is too long to admit
// another request. Call it before any other work, so that a refusal is cheap.
func (g *Gateway) CheckLoad() error {
	a := g.admission
	if a.pendingCount.Load()-a.batchedCount.Load() >= maxSustainedRequests && a.burst.recordExcess() {
		return a.refuseRequest()
	}
	return nil
}
