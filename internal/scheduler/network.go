package scheduler

import (
	"time"
)

// minSharedWindow is three pieces of a transfer: one at the sender, one on the way and one at the receiver.
const minSharedWindow = 3 * minWindow

// sharedWindowStep is the change of the window for each piece that returns: a sixteenth of the window in each round trip.
const sharedWindowStep = minWindow / 16

// network is the node's interface to its own cluster. All peers' packets share its queues with those
// of users, so elastic transfers leave evenly spaced, at one window per round trip. The window grows
// until the median round trip has risen by a slice more than it varies anyway.
type network struct {
	dispatcher
	scheduler *Scheduler
	// roundTrips covers all peers, so one slow peer does not slow the others.
	roundTrips roundTripMeter
	window     float64
}

func newNetwork(s *Scheduler) *network {
	n := &network{scheduler: s, window: minSharedWindow}
	n.hasCapacity = func() bool { return true }
	n.begin = func(started *operation) time.Duration {
		return time.Duration(float64(n.roundTrips.median) * float64(started.byteCount) / n.window)
	}
	return n
}

// observeRoundTrip returns the round trip of a typical peer without a queue.
func (n *network) observeRoundTrip(roundTrip time.Duration) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.roundTrips.addSample(roundTrip, n.window == minSharedWindow)
	if roundTrip > n.roundTrips.base+n.roundTrips.baseJitter+SliceDuration {
		n.window = max(n.window-sharedWindowStep, minSharedWindow)
	} else if n.waiting.Len() > 0 { // Only a window that is in use may grow.
		n.window = min(n.window+sharedWindowStep, maxWindow)
	}
	return n.roundTrips.base
}
