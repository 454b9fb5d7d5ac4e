package builder

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

// LinkState says whether the link to the other cluster limits a node's shipping.
type LinkState uint8

// The states.
const (
	LinkUnmeasured LinkState = iota
	LinkAmple                // Bodies seldom wait for the link, or it is fast.
	LinkScarce               // Parity would lengthen the drain.
)

const (
	// meterPeriod covers the growth of a window from its minimum.
	meterPeriod = time.Second
	// stateLifetime is the time for which a period's result holds without a further one.
	stateLifetime = 5 * time.Second
	// The link is the limit if bodies wait for it during minBusyShare of a period.
	minBusyShare = 0.75
	// ampleRate, in bytes per second, makes even a busy link ample. Plain bodies at that rate
	// double the latency of the receiver's users (journal/sender-built-packs.md).
	ampleRate = 40 << 20
	// minAmpleBytes is the traffic in a period from which an idle link is evidence.
	minAmpleBytes = 4 << 20
	// Bodies also wait while a window grows, or shrinks for a stalled node. Only a full link has a queue, of half a round trip, which
	// delays every piece. So a piece is unqueued if the shortest of the last filteredRoundTripCount round trips is within unqueuedFactor times the shortest of all.
	unqueuedFactor, filteredRoundTripCount = 1.25, 4
	// On a short link, busy processors delay a piece by more than that. So the filter covers at least minFilterDuration, and a delay
	// of unqueuedSlack never counts. That is the time of a piece at ampleRate, and so the shortest queue that the smallest window leaves on a scarce link.
	minFilterDuration = 100 * time.Millisecond
	unqueuedSlack     = 1500 * time.Microsecond
	// A busy link is ample if this share of a period's pieces is unqueued. Plain bodies leave even a full link idle at times, so they need more.
	minUnqueuedShare, minUnqueuedPlainShare = 0.25, 0.9
	// A period with fewer than minPieceCount round trips is extended, up to maxPeriod. It never shows a busy link to be ample.
	minPieceCount = 32
	maxPeriod     = 2 * meterPeriod
	// minWaitingNodeCount is the number of nodes whose fragments must wait at once. Fewer may be slow themselves.
	minWaitingNodeCount = 3
)

// LinkMeter measures the time for which bodies wait for the link, and their rate. The zero value is unmeasured.
type LinkMeter struct {
	mutex sync.Mutex
	epoch object.Epoch
	// waitingCounts holds the waiting transfers by destination. That of plain bodies is zero.
	waitingCounts map[topology.NodeID]int

	periodStart, updatedAt time.Time
	busyTime               time.Duration
	byteCount              int64
	roundTrips             []time.Duration // Of the period's pieces.
	hasPlainBodies         bool            // In the period.
	shortestRoundTrip      time.Duration
	recentMinimum          scheduler.RecentMinimum

	state        LinkState
	rate         float64
	previousRate float64
	measuredAt   time.Time
	// fastAt is the end of the last period at ampleRate. A slow one within stateLifetime is more likely a stall than a narrower link.
	fastAt time.Time
}

// SetEpoch discards the measurements of another epoch, whose end may have been a cut of the link.
func (m *LinkMeter) SetEpoch(epoch object.Epoch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.epoch != epoch {
		m.epoch, m.state, m.byteCount, m.fastAt, m.shortestRoundTrip = epoch, LinkUnmeasured, 0, time.Time{}, 0
	}
}

// GetState returns the result of the last period.
func (m *LinkMeter) GetState() LinkState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.advanceLocked(); time.Since(m.measuredAt) > stateLifetime {
		return LinkUnmeasured
	}
	return m.state
}

// GetRate returns the bytes per second of the slower of the last two periods. A body counts whole when it begins, so one period can mislead.
func (m *LinkMeter) GetRate() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return min(m.rate, m.previousRate)
}

// HasWaitingBodies reports whether any body or fragment waits for the link.
func (m *LinkMeter) HasWaitingBodies() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.waitingCounts) > 0
}

// BeginTransfer is link.BeginTransfer for plain bodies.
func (m *LinkMeter) BeginTransfer(ctx context.Context, link *scheduler.Link, traffic scheduler.Traffic, byteCount int64) (*scheduler.Transfer, error) {
	return m.beginTransfer(ctx, link, 0, traffic, byteCount)
}

func (m *LinkMeter) beginTransfer(ctx context.Context, link *scheduler.Link, node topology.NodeID, traffic scheduler.Traffic, byteCount int64) (*scheduler.Transfer, error) {
	m.recordChange(node, 1, 0)
	transfer, err := link.BeginTransfer(ctx, traffic, byteCount)
	if err != nil {
		byteCount = 0
	}
	m.recordChange(node, -1, byteCount)
	return transfer, err
}

func (m *LinkMeter) recordChange(node topology.NodeID, waitingChange int, admittedBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.advanceLocked(); m.waitingCounts == nil {
		m.waitingCounts = map[topology.NodeID]int{}
	}
	if m.waitingCounts[node] += waitingChange; m.waitingCounts[node] == 0 {
		delete(m.waitingCounts, node)
	}
	m.byteCount += admittedBytes
	m.hasPlainBodies = m.hasPlainBodies || (node == 0 && admittedBytes > 0)
}

func (m *LinkMeter) observeRoundTrip(roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceLocked() // Records may use the link for long without any body.
	m.shortestRoundTrip = min(cmp.Or(m.shortestRoundTrip, roundTrip), roundTrip)
	m.roundTrips = append(m.roundTrips, m.recentMinimum.AddSample(roundTrip, max(filteredRoundTripCount*m.shortestRoundTrip, minFilterDuration)))
}

func (m *LinkMeter) hasUnqueuedPiecesLocked() bool {
	unqueuedCount := 0
	later := m.roundTrips[len(m.roundTrips)/2:] // The earlier ones may precede the growth of the window.
	for _, roundTrip := range later {
		if float64(roundTrip) <= unqueuedFactor*float64(m.shortestRoundTrip) || roundTrip <= m.shortestRoundTrip+unqueuedSlack {
			unqueuedCount++
		}
	}
	minShare := minUnqueuedShare
	if m.hasPlainBodies {
		minShare = minUnqueuedPlainShare
	}
	return len(m.roundTrips) >= minPieceCount && float64(unqueuedCount) >= minShare*float64(len(later))
}

// advanceLocked accounts for the time since its last call, and evaluates a period that has ended.
func (m *LinkMeter) advanceLocked() {
	now := time.Now()
	if m.waitingCounts[0] > 0 || len(m.waitingCounts) >= minWaitingNodeCount {
		m.busyTime += now.Sub(m.updatedAt)
	}
	if m.updatedAt = now; m.byteCount == 0 { // A period begins with its first bytes, so a cut link is not a slow one.
		m.beginPeriodLocked(now)
		if m.state == LinkScarce && len(m.waitingCounts) > 0 { // One body can take many periods.
			m.measuredAt = now
		}
	}
	elapsed := now.Sub(m.periodStart)
	if m.byteCount < ampleRate && (elapsed < meterPeriod || (elapsed < maxPeriod && len(m.roundTrips) < minPieceCount)) {
		return
	}
	m.previousRate, m.rate = m.rate, float64(m.byteCount)/elapsed.Seconds()
	isBusy := m.busyTime.Seconds() >= minBusyShare*elapsed.Seconds()
	switch {
	case m.rate >= ampleRate:
		m.state, m.measuredAt, m.fastAt = LinkAmple, now, now
	case isBusy && (m.hasUnqueuedPiecesLocked() || now.Sub(m.fastAt) < stateLifetime):
		m.state, m.measuredAt = LinkAmple, now
	case isBusy:
		m.state, m.measuredAt = LinkScarce, now
	case m.byteCount >= minAmpleBytes && elapsed < stateLifetime:
		m.state, m.measuredAt = LinkAmple, now
	}
	m.beginPeriodLocked(now)
}

func (m *LinkMeter) beginPeriodLocked(now time.Time) {
	m.periodStart, m.busyTime, m.byteCount, m.roundTrips, m.hasPlainBodies = now, 0, 0, m.roundTrips[:0], false
}
