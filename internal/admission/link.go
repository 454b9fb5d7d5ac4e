package admission

import (
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// minLinkQueueDelay is the least delay that counts as a queue on the link. Processors alone cause shorter ones.
	minLinkQueueDelay = 8 * time.Millisecond
	// minFragmentQueueDelay lets fragments build a queue that the linkMeter notices.
	minFragmentQueueDelay = 10 * time.Millisecond
	// maxLocalDelay bounds the queue on a saturated link if users wait for something other than the network.
	maxLocalDelay = 100 * time.Millisecond
	// linkMeterBytes is the amount of traffic over which a linkMeter averages.
	linkMeterBytes = 8 << 20
	// The values of linkMeter.unqueuedShare at which its verdict changes.
	saturatedShare, initialSpareShare, spareShare = 0.2, 0.35, 0.7
	// fastLinkRate is the rate, in bytes per second, from which a node's share of the link is not scarce even if it has a queue.
	// The receivers' users would suffer more from encoding at that rate than the drain gains (journal/sender-built-packs.md).
	fastLinkRate   = 40 << 20
	fastLinkMemory = 10 * time.Second
)

// linkMeter tells whether the node's transfers to the other cluster wait for the link. A window grows until its
// pieces queue for their tolerated delay, so they do that on a saturated link, and not when something else limits their rate.
type linkMeter struct {
	mutex sync.Mutex
	// unqueuedShare is the moving average of the bytes that met no queue.
	unqueuedShare float64
	// An unknown link counts as saturated. Once it has been, jitter alone must not change the verdict.
	hasSpareCapacity, wasSaturated bool
	observedBytes                  int64
	// sampleStart is when observedBytes last passed a multiple of linkMeterBytes, and fastAt when a sample last had fastLinkRate.
	sampleStart, fastAt time.Time
	// overloadedAt is when a piece last queued for overloadDelay, and overloadStart when such pieces began to follow each other.
	overloadStart, overloadedAt time.Time
	// localDelay is the part of a round trip that the node's own queues can explain. Users' traffic causes them, so
	// replication that yielded to them would fall behind. It is the upper quartile of its users' small writes.
	localDelay time.Duration
}

func (m *linkMeter) observeWrites(latencies Histogram) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.localDelay = 0; len(latencies) > 0 {
		m.localDelay = min(latencies.getTail(0.25), maxLocalDelay)
	}
}

// observePiece returns roundTrip without the node's own delay. isWindowFull means that other pieces wait for the window.
func (m *linkMeter) observePiece(byteCount int64, roundTrip, baseRoundTrip, toleratedDelay time.Duration, isWindowFull bool) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	roundTrip = max(roundTrip-m.localDelay, baseRoundTrip)
	weight := min(float64(byteCount)/linkMeterBytes, 1)
	switch {
	case roundTrip >= baseRoundTrip+max(toleratedDelay*2/3, minLinkQueueDelay):
		m.unqueuedShare *= 1 - weight
	case !isWindowFull || !m.wasSaturated || m.hasSpareCapacity: // A window that is growing back shows no spare capacity.
		m.unqueuedShare += weight * (1 - m.unqueuedShare)
	}
	m.countBytesLocked(byteCount)
	if roundTrip > baseRoundTrip+overloadDelay {
		m.observeOverloadLocked(roundTrip)
	}
	switch {
	case m.unqueuedShare > spareShare, m.unqueuedShare > initialSpareShare && !m.wasSaturated:
		m.hasSpareCapacity = true
	case m.unqueuedShare < saturatedShare && m.observedBytes > linkMeterBytes:
		m.hasSpareCapacity, m.wasSaturated = false, true
	}
	return roundTrip
}

// observeOverloadLocked changes the verdict sooner than the average would, whose bytes take long at a low rate.
func (m *linkMeter) observeOverloadLocked(roundTrip time.Duration) {
	if time.Since(m.overloadedAt) > roundTrip {
		m.overloadStart = time.Now()
	}
	if m.overloadedAt = time.Now(); time.Since(m.overloadStart) > overloadDelay { // The receipts after one stall arrive together.
		m.unqueuedShare, m.fastAt = 0, time.Time{}
	}
}

func (m *linkMeter) countBytesLocked(byteCount int64) {
	if m.observedBytes += byteCount; m.observedBytes%linkMeterBytes < byteCount {
		if time.Since(m.sampleStart) < linkMeterBytes*time.Second/fastLinkRate {
			m.fastAt = time.Now()
		}
		m.sampleStart = time.Now()
	}
}

// IsLinkLimited reports whether the link limits the rate of the node's transfers to the other cluster.
func (s *Scheduler) IsLinkLimited() bool {
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	return s.link.isLimitedLocked()
}

// IsLinkSaturated is IsLinkLimited, but false while the link's rate is unknown.
func (s *Scheduler) IsLinkSaturated() bool {
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	return s.link.isLimitedLocked() && s.link.wasSaturated
}

func (m *linkMeter) isLimitedLocked() bool {
	return !m.hasSpareCapacity && time.Since(m.fastAt) > fastLinkMemory
}

// crossesLink reports whether p, which may be nil, leads to the other cluster.
func (p *path) crossesLink() bool {
	return p != nil && topology.Site(p.scheduler.ownCluster.Load()) == p.site.GetPeer()
}
