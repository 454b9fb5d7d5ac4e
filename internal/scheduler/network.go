package scheduler

import (
	"context"
	"time"
)

// sharedWindow is three pieces of a transfer: one at the sender, one on the way and one at the receiver.
const sharedWindow = 3 * minWindow

// medianStep is the fraction by which one sample moves the estimate of a median.
const medianStep = 1.0 / 32

// network is the node's interface to its own cluster. All peers' packets share its queues with
// those of users, so elastic transfers leave evenly spaced, at sharedWindow bytes per round trip.
// Any queue on the way lengthens the round trip, and so lowers their rate.
type network struct {
	dispatcher
	scheduler *Scheduler
	// roundTrip is the median over all peers, so one slow peer does not slow the others.
	roundTrip time.Duration
	// receivedBytes counts the elastic bytes from peers that no sent byte has been matched with yet.
	receivedBytes int64
}

func newNetwork(s *Scheduler) *network {
	n := &network{scheduler: s, roundTrip: SliceDuration}
	n.hasCapacity = func() bool { return true }
	n.begin = n.beginTransferLocked
	return n
}

// beginTransferLocked charges half of a transfer's interval for its own bytes, and half for as many
// received ones. So the last nodes of a drain get the capacity that the finished ones free.
func (n *network) beginTransferLocked(started *operation) time.Duration {
	matchedBytes := min(n.receivedBytes, started.byteCount)
	n.receivedBytes -= matchedBytes
	return time.Duration(float64(n.roundTrip) * float64(started.byteCount+matchedBytes) / (2 * sharedWindow))
}

// ObserveReceivedBytes reports a transfer in class from a peer of the node's own cluster.
func (s *Scheduler) ObserveReceivedBytes(class Class, byteCount int) {
	if n := s.network; s.mustYield(class) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.receivedBytes = min(n.receivedBytes+int64(byteCount), maxWindow)
	}
}

func (n *network) paceTransfer(ctx context.Context, byteCount int64) error {
	if !n.scheduler.mustYield(GetClass(ctx)) {
		return nil
	}
	return n.waitForStart(ctx, &operation{byteCount: byteCount})
}

func (n *network) observeRoundTrip(roundTrip time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if step := time.Duration(medianStep * float64(n.roundTrip)); roundTrip > n.roundTrip {
		n.roundTrip += step + time.Microsecond
	} else {
		n.roundTrip -= step
	}
}
