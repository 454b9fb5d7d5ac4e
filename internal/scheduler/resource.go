package scheduler

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
	// minWindow admits one piece of a transfer at a time. maxWindow bounds the memory in flight.
	minWindow, maxWindow = 64 << 10, 16 << 20
	// One round trip changes the window by at most these factors.
	maxGrowth, maxShrink = 1.25, 0.7
	// baseRiseDivisor is the number of operations over which the base follows a slower resource.
	baseRiseDivisor = 32
)

// Resource hands out credits for the bytes in flight to one disk or one peer. Their number,
// the window, follows the resource's own delay: it grows until the bytes in flight lengthen
// the round trip by the tolerated queue delay. It is safe for concurrent use.
type Resource struct {
	scheduler *Scheduler

	mutex         sync.Mutex
	waiters       Queue[*waiter]
	window        float64
	inFlight      int64
	baseRoundTrip time.Duration // Without a queue; zero until the first operation.
}

type waiter struct {
	byteCount int64
	admitted  chan struct{}
}

// Credit is the permission for one operation on a Resource.
type Credit struct {
	resource  *Resource // Nil for a user's operation.
	byteCount int64
	start     time.Time
}

// NewResource returns an idle resource, such as a disk.
func (s *Scheduler) NewResource() *Resource { return &Resource{scheduler: s, window: minWindow} }

// Acquire waits for the turn of an operation of byteCount bytes, in the class of ctx. A user's
// operation never waits. The caller must release the credit when the work is done.
func (r *Resource) Acquire(ctx context.Context, byteCount int64) (Credit, error) {
	class := GetClass(ctx)
	if class == ClassUser {
		return Credit{}, nil
	}
	queued := &waiter{byteCount: byteCount, admitted: make(chan struct{})}
	r.mutex.Lock()
	r.waiters.Push(class, queued)
	r.admitWaitersLocked()
	r.mutex.Unlock()
	select {
	case <-queued.admitted:
	case <-ctx.Done():
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.waiters.Remove(class, func(other *waiter) bool { return other == queued }) {
			return Credit{}, ctx.Err()
		}
	}
	return Credit{resource: r, byteCount: byteCount, start: time.Now()}, nil
}

// Release returns the credit. The time since Acquire counts as a round trip unless err is set.
func (c Credit) Release(err error) {
	r := c.resource
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.resizeLocked(time.Since(c.start), float64(c.byteCount)/float64(max(r.inFlight, 1)))
	}
	r.inFlight -= c.byteCount
	r.admitWaitersLocked()
}

// Cancel returns a credit that was not used.
func (c Credit) Cancel() { c.Release(context.Canceled) }

func (r *Resource) resizeLocked(roundTrip time.Duration, weight float64) {
	switch {
	case r.baseRoundTrip == 0 || roundTrip < r.baseRoundTrip:
		r.baseRoundTrip = roundTrip
	case r.window == minWindow: // Sending less would not shorten the round trip.
		r.baseRoundTrip += (roundTrip - r.baseRoundTrip) / baseRiseDivisor
	}
	target := 2*r.baseRoundTrip + SliceDuration
	factor := min(max(float64(target)/float64(roundTrip+1), maxShrink), maxGrowth)
	if factor < 1 || r.isFullLocked() { // Only a window that is in use may grow.
		r.window = min(max(r.window*math.Pow(factor, weight), minWindow), maxWindow)
	}
}

func (r *Resource) isFullLocked() bool { return float64(r.inFlight) >= r.window }

func (r *Resource) admitWaitersLocked() {
	for r.waiters.Len() > 0 && !r.isFullLocked() {
		next := r.waiters.Pop()
		r.inFlight += next.byteCount
		close(next.admitted)
	}
}
