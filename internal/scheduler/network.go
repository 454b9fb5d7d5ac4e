package scheduler

import (
	"context"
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
		return time.Duration(float64(n.roundTrips.median.value) * float64(started.byteCount) / n.window)
	}
	return n
}

// PaceTransfer waits until byteCount bytes may leave the node's interface, in the class of ctx. The
// Resource of a peer calls it, so only a transfer to the other cluster needs to.
func (s *Scheduler) PaceTransfer(ctx context.Context, byteCount int64) (isPaced bool, err error) {
	if !s.mustYield(GetClass(ctx)) {
		return false, nil
	}
	return true, s.network.waitForStart(ctx, &operation{byteCount: byteCount})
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
