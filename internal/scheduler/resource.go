package scheduler

import (
	"context"
	"math"
	"slices"
	"time"
)

const (
	// minWindow is one piece of a transfer. maxWindow bounds the memory in flight.
	minWindow, maxWindow = 64 << 10, 16 << 20
	// One round trip changes the window by at most these factors. A smaller window shortens the queue only
	// one round trip later, so it shrinks twice, and must still fill the link after that.
	maxGrowth, maxShrink = 1.5, 0.85
	// baseRiseDivisor is the number of operations over which the base follows a slower resource.
	baseRiseDivisor = 32
	// baseSampleCount is the number of pieces at minWindow whose shortest round trip replaces the base.
	baseSampleCount = 16
	// baseLifetime is the time without a round trip near the base after which the link returns to minWindow, in case its route has changed.
	baseLifetime = time.Minute
	// The other direction's queue counts against the window up to the base divided by returnDelayDivisor. So two full directions
	// together queue about as long as one alone, and neither starves the other (journal/two-way-link.md).
	returnDelayDivisor = 3
	// returnDelayGain averages that queue over half a window. With a slower average, the two directions oscillate.
	returnDelayGain = 2
)

// Resource hands out credits for the bytes in flight to a disk, a peer or the other cluster. Their
// number, the window, follows the resource's own delay: it grows until operations wait half as long
// behind each other as they take alone. It is safe for concurrent use.
type Resource struct {
	dispatcher
	network *network // Set for a peer in the node's own cluster.
	// These are set for a disk. Its smallest window still keeps it busy, and a log that shares it would wait in every sync.
	scheduler    *Scheduler
	elasticShare *timeShare

	window        float64
	inFlight      []*operation // Oldest first.
	inFlightBytes int64
	baseRoundTrip time.Duration // Without a queue; zero until the first operation.
	returnDelay   time.Duration // The mean of recent receipts; zero except for a Link.
	// baseSamples holds the round trips of pieces at minWindow.
	baseSamples     []time.Duration
	baseConfirmedAt time.Time
	filterRoundTrip func(roundTrip, returnDelay time.Duration, byteCount int64) time.Duration // Set for a Link.
}

// Credit is the permission for one operation on a Resource.
type Credit struct {
	resource  *Resource // Nil for a user's operation.
	operation *operation
	start     time.Time
	isPaced   bool // By the node's network.
	isElastic bool // It counts toward the elasticShare of a disk.
}

// NewResource returns an idle resource.
func (s *Scheduler) NewResource() *Resource {
	r := &Resource{window: minWindow}
	r.hasCapacity, r.begin = r.hasCreditLocked, r.beginOperationLocked
	return r
}

// NewDisk returns the resource of an idle disk.
func (s *Scheduler) NewDisk() *Resource {
	r := s.NewResource()
	r.scheduler, r.elasticShare = s, new(timeShare)
	r.elasticShare.initialize(s.getElasticDiskDepth, &s.writeGovernor, &s.syncGovernor)
	return r
}

// getElasticDiskDepth returns the mean number of elastic operations on a disk. It is infinite without a slowdown, and 1 at a slowdown of 3.
func (s *Scheduler) getElasticDiskDepth() float64 {
	_, slowdown := s.GetSlowdowns()
	return 2 / (slowdown - 1)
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
	credit := Credit{resource: r, operation: new(requested), isElastic: r.elasticShare != nil && r.scheduler.MustYield(ctx)}
	if credit.isElastic {
		if err := r.elasticShare.waitForStart(ctx, &operation{}); err != nil {
			return Credit{}, err
		}
	}
	if err := r.waitForStart(ctx, credit.operation); err != nil {
		if credit.isElastic {
			r.elasticShare.endOperation(0)
		}
		return Credit{}, err
	}
	if r.network != nil {
		var err error
		if credit.isPaced, err = r.network.scheduler.PaceTransfer(ctx, credit.operation.byteCount); err != nil {
			credit.Cancel()
			return Credit{}, err
		}
	}
	credit.start = time.Now()
	return credit, nil
}

// Release returns the credit. The time since Acquire counts as a round trip unless err is set.
func (c Credit) Release(err error) { c.release(0, err) }

// release is Release for an operation whose receipt has waited returnDelay behind the other direction's bytes.
func (c Credit) release(returnDelay time.Duration, err error) {
	r := c.resource
	if r == nil {
		return
	}
	roundTrip := time.Since(c.start)
	if c.isElastic {
		r.elasticShare.endOperation(roundTrip)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		share := float64(c.operation.byteCount) / float64(r.inFlightBytes)
		r.returnDelay += time.Duration(min(returnDelayGain*share, 1) * float64(returnDelay-r.returnDelay))
		r.updateBaseLocked(roundTrip-returnDelay, c)
		if r.filterRoundTrip != nil {
			roundTrip = r.filterRoundTrip(roundTrip, returnDelay, c.operation.byteCount)
		}
		r.resizeWindowLocked(roundTrip, share)
		if c.operation.isDivisible && time.Since(r.baseConfirmedAt) > baseLifetime {
			r.window = minWindow
		}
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
// The window is extended by the bytes whose receipts wait in the other direction's queue, to at most twice its size.
func (r *Resource) hasCreditLocked() bool {
	limit := min(r.window*(1+min(float64(r.returnDelay)/float64(r.baseRoundTrip+1), 1)), maxWindow)
	return len(r.inFlight) == 0 || float64(r.inFlightBytes-r.inFlight[0].byteCount) < limit
}

// beginOperationLocked spreads a window over half a round trip, so that it is no burst.
func (r *Resource) beginOperationLocked(started *operation) time.Duration {
	if started.isDivisible {
		r.divideOperationLocked(started)
	}
	r.inFlight, r.inFlightBytes = append(r.inFlight, started), r.inFlightBytes+started.byteCount
	return time.Duration(float64(r.baseRoundTrip) * min(float64(started.byteCount)/r.window, 1) / 2)
}

func (r *Resource) updateBaseLocked(roundTrip time.Duration, credit Credit) {
	switch {
	case credit.isPaced: // A slow peer's own round trip may hold the queue of other senders.
		r.baseRoundTrip = r.network.observeRoundTrip(roundTrip)
	case r.baseRoundTrip == 0 || roundTrip < r.baseRoundTrip:
		r.baseRoundTrip = roundTrip
	case r.window == minWindow && credit.operation.isDivisible:
		// A gradual rise would end when the window leaves its minimum, at about half of a longer route's round trip.
		if r.baseSamples = append(r.baseSamples, roundTrip); len(r.baseSamples) == baseSampleCount {
			r.baseRoundTrip, r.baseSamples = slices.Min(r.baseSamples), r.baseSamples[:0]
		}
	case r.window == minWindow: // Sending less would not shorten the round trip.
		r.baseRoundTrip += (roundTrip - r.baseRoundTrip) / baseRiseDivisor
	}
	if roundTrip <= r.baseRoundTrip+r.baseRoundTrip/4 {
		r.baseConfirmedAt = time.Now()
	}
}

// resizeWindowLocked learns from an operation that had the given share of the bytes in flight.
func (r *Resource) resizeWindowLocked(roundTrip time.Duration, share float64) {
	// The operation's own share of the delay is its transmission, not a queue.
	queueDelay := (1 - share) * float64(max(roundTrip-r.baseRoundTrip, 0))
	base, tolerated := float64(r.baseRoundTrip), float64(r.baseRoundTrip/2+SliceDuration)
	factor := min(max((base+tolerated)/(base+queueDelay+1), maxShrink), maxGrowth)
	// Only a window that is in use may grow. After a burst of releases it has credit, but operations still wait for their spacing.
	if factor < 1 || r.waiting.Len() > 0 || !r.hasCreditLocked() {
		r.window = min(max(r.window*math.Pow(factor, share), minWindow), maxWindow)
	}
}
