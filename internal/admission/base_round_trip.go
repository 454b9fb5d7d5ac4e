package admission

import (
	"slices"
	"time"
)

const (
	// basePeriod separates the pauses in which a link's queue empties. All nodes pause at the same wall-clock time, because
	// one that took the queue of the others for its base would add to it without bound. Clock offsets only lengthen the queue.
	basePeriod = 3 * time.Second
	// maxPauseDuration bounds what a pause costs if the delay was no queue.
	maxPauseDuration = basePeriod / 3
	// A pause is measured with samplesPerPause pieces of sampleSize.
	samplesPerPause, sampleSize = 4, 512
	// baseLifetime is the time without a round trip near the base after which it rises, in case the route has changed.
	baseLifetime = time.Minute
	// receiptBurstDuration covers the late receipts that arrive together after a node has stalled.
	receiptBurstDuration = 100 * time.Millisecond
)

// pieceHistory holds the round trips of a Resource's pieces.
type pieceHistory struct {
	latest             [6]time.Duration
	periodStart        time.Time
	periodMinRoundTrip time.Duration // Zero without a sample.
	pauseEnd           time.Time
	pauseDuration      time.Duration
	lastTimelyAt       time.Time // When the standing delay was last under overloadDelay.
	lastQueuedAt       time.Time // When a paced window last had a queue.
	baseConfirmedAt    time.Time
}

// getStandingDelayLocked returns the queue that all of the latest pieces have met. Busy processors rarely cause one.
func (r *Resource) getStandingDelayLocked() time.Duration {
	return max(slices.Min(r.pieces.latest[:])-r.baseRoundTrip, 0)
}

// beginPeriodLocked updates the base and starts the pause if a basePeriod has begun since the last call.
func (r *Resource) beginPeriodLocked() {
	h, start := &r.pieces, time.Now().Truncate(basePeriod)
	if start.Equal(h.periodStart) {
		return
	}
	switch {
	case r.window < minWindow: // Its base may include a queue.
		h.pauseDuration = slices.Min(h.latest[:])
	case r.window <= minPacedWindow:
		h.pauseDuration = 2 * r.getStandingDelayLocked()
	default: // After a longer pause, a large window would be a burst.
		h.pauseDuration = r.getStandingDelayLocked()
	}
	h.pauseDuration = min(h.pauseDuration, maxPauseDuration)
	h.pauseEnd = time.Now().Add(h.pauseDuration - time.Since(start))
	if h.periodMinRoundTrip > 0 && (r.window <= minWindow || time.Since(h.baseConfirmedAt) > baseLifetime) {
		r.baseRoundTrip = h.periodMinRoundTrip
	}
	h.periodStart, h.periodMinRoundTrip = start, 0
}

// followsPauseLocked reports whether a piece that has just ended was sent before the queue had returned from a pause.
func (r *Resource) followsPauseLocked(roundTrip time.Duration) bool {
	return (time.Since(r.pieces.pauseEnd) - roundTrip).Abs() < r.pieces.pauseDuration
}

// observePieceLocked records the round trip of a piece. One that was sent before the pause says nothing about the base.
func (r *Resource) observePieceLocked(roundTrip time.Duration) {
	h := &r.pieces
	if !r.followsPauseLocked(roundTrip) {
		h.latest[copy(h.latest[:], h.latest[1:])] = roundTrip
	}
	if time.Since(h.periodStart) >= roundTrip && (h.periodMinRoundTrip == 0 || roundTrip < h.periodMinRoundTrip) {
		h.periodMinRoundTrip = roundTrip
	}
	if r.getStandingDelayLocked() <= overloadDelay {
		h.lastTimelyAt = time.Now()
	}
	if roundTrip <= r.baseRoundTrip+r.baseRoundTrip/4 {
		h.baseConfirmedAt = time.Now()
	}
}
