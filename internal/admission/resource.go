package admission

import (
	"context"
	"math"
	"slices"
	"time"
)

const (
	// minWindow is the least window of whole operations. maxWindow bounds the memory in flight.
	minWindow, maxWindow = 64 << 10, 16 << 20
	minIngestWindow      = 512 << 10
	// One round trip changes the window by at most these factors.
	maxGrowth, maxShrink = 1.5, 0.85
	// baseRiseDivisor is the number of operations over which the base follows a slower resource.
	baseRiseDivisor = 32
	// maxToleratedDelay bounds the queue on a long link. On a slow one, it takes the window below minWindow.
	maxToleratedDelay = 50 * time.Millisecond
	// overloadDelay is a queue on the link that means that its rate has dropped.
	overloadDelay = 400 * time.Millisecond
)

// Resource hands out credits for the bytes in flight to a disk, a peer or the other cluster. Their
// number, the window, follows the resource's own delay: it grows until operations wait half as long
// behind each other as they take alone. It is safe for concurrent use.
type Resource struct {
	dispatcher
	path *path // Nil for a disk.

	window         float64
	inFlight       []*operation // Oldest first.
	inFlightBytes  int64
	baseRoundTrip  time.Duration // Without a queue; zero until the first operation.
	pieces         pieceHistory
	rateCorrection float64 // Zero unless the window is paced.
}

// Credit is the permission for one operation on a Resource.
type Credit struct {
	resource  *Resource // Nil for a user's operation.
	operation *operation
	start     time.Time
}

// NewResource returns an idle resource, such as a disk.
func (s *Scheduler) NewResource() *Resource {
	r := &Resource{window: minWindow}
	r.hasCapacity, r.begin = r.hasCreditLocked, r.beginOperationLocked
	return r
}

// Acquire waits for the admission of an operation of byteCount bytes, in the class of ctx. A user's
// operation never waits. The caller must release the credit when the work is done.
func (r *Resource) Acquire(ctx context.Context, byteCount int64) (Credit, error) {
	return r.acquireCredit(ctx, operation{byteCount: byteCount})
}

func (r *Resource) acquireCredit(ctx context.Context, requested operation) (Credit, error) {
	if GetClass(ctx) == ClassUser {
		return Credit{}, nil
	}
	requested.byteCount = max(requested.byteCount, 1)
	flow, admittedBytes := r.path.findFlow(ctx), requested.byteCount
	if requested.isDivisible { // The window has yet to choose the size of the piece.
		admittedBytes = min(admittedBytes, minWindow)
	}
	if flow != nil {
		if err := flow.waitForStart(ctx, &operation{byteCount: admittedBytes}); err != nil {
			return Credit{}, err
		}
	}
	credit := Credit{resource: r, operation: new(requested)}
	if err := r.waitForStart(ctx, credit.operation); err != nil {
		return Credit{}, err
	}
	if flow != nil {
		flow.charge(Cost(credit.operation.byteCount - admittedBytes))
	}
	credit.start = time.Now()
	return credit, nil
}

// Release returns the credit. The time since Acquire counts as a round trip unless err is set.
func (c Credit) Release(err error) {
	r := c.resource
	if r == nil {
		return
	}
	roundTrip := time.Since(c.start)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.updateBaseLocked(roundTrip, c)
	}
	if err == nil && !r.followsPauseLocked(roundTrip) {
		toleratedDelay := r.getToleratedDelayLocked(c.operation)
		if r.path.crossesLink() {
			roundTrip = r.path.scheduler.link.observePiece(c.operation.byteCount, roundTrip, r.baseRoundTrip, toleratedDelay, r.waiting.Len() > 0)
		}
		r.resizeWindowLocked(c.operation, roundTrip, toleratedDelay)
	}
	index := slices.Index(r.inFlight, c.operation)
	r.inFlight, r.inFlightBytes = slices.Delete(r.inFlight, index, index+1), r.inFlightBytes-c.operation.byteCount
	r.dispatchLocked()
}

// ExcludeServiceTime takes the time that a peer has spent on the operation out of its round trip.
// The peer's disk has credits of its own, so its delay must not count as a queue on the network too.
func (c *Credit) ExcludeServiceTime(serviceTime time.Duration) {
	if c.resource != nil {
		c.start = c.start.Add(min(serviceTime, time.Since(c.start)))
	}
}

// Cancel returns a credit that was not used.
func (c Credit) Cancel() { c.Release(context.Canceled) }

// hasCreditLocked leaves out the oldest operation. However large that is, the
// bytes behind it must keep the resource busy while its credit travels back.
func (r *Resource) hasCreditLocked() bool {
	window := r.window
	if r.rateCorrection > 0 {
		window *= pacedWindowFactor
	}
	if r.waiting.Len() > 0 {
		window = max(window, r.path.getMinWindow(r.waiting.selectClass()))
	}
	return len(r.inFlight) == 0 || float64(r.inFlightBytes-r.inFlight[0].byteCount) < window
}

// beginOperationLocked spreads a window over half a round trip, so that it is no burst.
func (r *Resource) beginOperationLocked(started *operation) time.Duration {
	var minInterval time.Duration
	if started.isDivisible {
		minInterval = r.divideOperationLocked(started)
	}
	r.inFlight, r.inFlightBytes = append(r.inFlight, started), r.inFlightBytes+started.byteCount
	started.inFlightBytes = r.inFlightBytes
	if r.rateCorrection > 0 {
		return max(r.getPacedIntervalLocked(started.byteCount), minInterval)
	}
	return max(time.Duration(float64(r.baseRoundTrip)*min(float64(started.byteCount)/r.window, 1)/2), minInterval)
}

func (r *Resource) updateBaseLocked(roundTrip time.Duration, credit Credit) {
	if r.baseRoundTrip == 0 || roundTrip < r.baseRoundTrip {
		r.baseRoundTrip = roundTrip
	}
	if credit.operation.isDivisible {
		r.observePieceLocked(roundTrip)
	} else if r.window <= minWindow { // Sending less would not shorten the round trip.
		r.baseRoundTrip += (roundTrip - r.baseRoundTrip) / baseRiseDivisor
	}
	if r.path.mustYield(credit.operation.class) {
		r.baseRoundTrip = min(r.baseRoundTrip, r.path.updateMedianRoundTrip(roundTrip)+maxPeerBaseExcess)
	}
}

// getToleratedDelayLocked is lower for fragments on the link. They cross only a link with spare
// capacity, so their queue is in a node's own interface, where it gains nothing and delays pulls.
func (r *Resource) getToleratedDelayLocked(ended *operation) time.Duration {
	delay := r.baseRoundTrip / 2
	switch {
	case ended.isDivisible:
		delay = min(delay, maxToleratedDelay)
	case r.path.crossesLink():
		delay = min(delay, max(delay/2, minFragmentQueueDelay))
	case r.path.mustYield(ended.class):
		delay /= 2 // The base includes the queue of the node's other peers.
	}
	return delay + SliceDuration
}

// resizeWindowLocked learns from an operation in proportion to its share of the bytes in flight.
func (r *Resource) resizeWindowLocked(ended *operation, roundTrip, toleratedDelay time.Duration) {
	share := float64(ended.byteCount) / float64(r.inFlightBytes)
	// The operation's own share of the delay is its transmission, not a queue.
	queueDelay := (1 - share) * float64(max(roundTrip-r.baseRoundTrip, 0))
	base, tolerated := float64(r.baseRoundTrip), float64(toleratedDelay)
	// The exponent keeps a window with a lower tolerance from growing more slowly.
	factor, floor := math.Pow((base+tolerated)/(base+queueDelay+1), max((min(base/2, float64(maxToleratedDelay))+float64(SliceDuration))/tolerated, 1)), float64(minWindow)
	minFactor := maxShrink
	if r.rateCorrection = 0; ended.isDivisible {
		standingDelay := min(r.getStandingDelayLocked(), roundTrip-r.baseRoundTrip)
		switch {
		case r.window > minWindow && standingDelay > overloadDelay && time.Since(r.pieces.lastTimelyAt) > receiptBurstDuration: // Gradual steps would each take one such round trip.
			r.window = max(min(r.window, float64(ended.inFlightBytes)*base/float64(roundTrip)), minWindow)
		case r.window > minPacedWindow && r.path.crossesLink() && r.path.scheduler.IsLinkSaturated():
			factor = r.correctRateLocked(standingDelay)
		case r.window < minWindow, r.window == minWindow && standingDelay > maxToleratedDelay:
			factor, minFactor, floor = (base+float64(maxToleratedDelay))/(base+float64(standingDelay)+1), 1/maxGrowth/maxGrowth, minPieceSize
		}
		factor += minPieceSize / 8 / r.window // This favors a small window, so nodes that share a link get equal parts of it.
	}
	factor = min(max(factor, minFactor), maxGrowth)
	// Only a window that is in use may grow. After a burst of releases it has credit, but operations still wait for their spacing.
	if factor < 1 || r.waiting.Len() > 0 || !r.hasCreditLocked() {
		r.window = min(max(r.window*math.Pow(factor, share), floor), maxWindow)
	}
}
