package admission

import (
	"math"
	"time"
)

// On a saturated link, receipts queue behind the other direction's bytes, so pieces that waited for them would leave the link idle
// and then arrive as a burst. There the window sets a rate instead: one window in each tolerated round trip.
const (
	// minPacedWindow holds enough pieces to measure the queue in each round trip.
	minPacedWindow = 3 * minWindow
	// pacedWindowFactor bounds the bytes in flight while receipts are late.
	pacedWindowFactor = 2
	// The queue corrects the rate at once with the exponent pacedRateGain, and the window in each round trip with pacedWindowGain.
	pacedRateGain, pacedWindowGain = 0.4, 0.08
	// recoveryGain replaces pacedWindowGain after recoveryRoundTrips without a queue.
	recoveryGain, recoveryRoundTrips = 0.3, 6
)

// getPacedRoundTripLocked returns the round trip at which a paced window keeps its size.
func (r *Resource) getPacedRoundTripLocked() float64 {
	return float64(r.baseRoundTrip + min(r.baseRoundTrip/2, maxToleratedDelay) + SliceDuration)
}

// getPacedIntervalLocked returns the time that byteCount bytes take at the rate of a paced window.
func (r *Resource) getPacedIntervalLocked(byteCount int64) time.Duration {
	return time.Duration(r.getPacedRoundTripLocked() * float64(byteCount) / r.window / r.rateCorrection)
}

// correctRateLocked learns from the standing delay of a saturated link. It returns the window's factor for one round trip.
func (r *Resource) correctRateLocked(standingDelay time.Duration) float64 {
	ratio := r.getPacedRoundTripLocked() / float64(r.baseRoundTrip+standingDelay+1)
	r.rateCorrection = math.Pow(ratio, pacedRateGain)
	if standingDelay > r.baseRoundTrip/4 {
		r.pieces.lastQueuedAt = time.Now()
	}
	if time.Since(r.pieces.lastQueuedAt) > recoveryRoundTrips*r.baseRoundTrip {
		return math.Pow(ratio, recoveryGain)
	}
	return math.Pow(ratio, pacedWindowGain)
}
