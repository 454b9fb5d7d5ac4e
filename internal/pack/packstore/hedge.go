package packstore

import (
	"sync"
	"time"
)

const (
	minHedgeDelay = 10 * time.Millisecond
	// minBulkHedgeDelay applies to ranges over disk.PieceSize, which queue behind each other.
	minBulkHedgeDelay = 100 * time.Millisecond
	// maxHedgeDelay is the delay after which a user's read is hedged regardless of the budget.
	maxHedgeDelay        = 300 * time.Millisecond
	backgroundHedgeDelay = 2 * time.Second
	// Each read adds one token, and a hedge costs hedgeCost for each further request. Without this
	// budget an overloaded cluster would multiply its own load.
	hedgeCost      = 5
	maxHedgeTokens = 1000
)

// hedgePolicy decides when a user's read of one fragment is also decoded from the others.
type hedgePolicy struct {
	minDelay time.Duration

	mutex           sync.Mutex
	mean, deviation time.Duration // Moving averages over unhedged reads.
	spentTokens     int
}

func (h *hedgePolicy) getDelay() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return min(h.minDelay+h.mean+4*h.deviation, maxHedgeDelay)
}

func (h *hedgePolicy) observeLatency(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.deviation += ((latency - h.mean).Abs() - h.deviation) / 16
	h.mean += (latency - h.mean) / 16
	h.spentTokens = max(h.spentTokens-1, 0)
}

// admitHedge reports whether the budget allows requestCount further requests, and charges it if so.
func (h *hedgePolicy) admitHedge(requestCount int) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.spentTokens >= maxHedgeTokens {
		return false
	}
	h.spentTokens += hedgeCost * requestCount
	return true
}
