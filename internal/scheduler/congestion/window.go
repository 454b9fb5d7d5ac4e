// Package congestion limits the work in flight to a shared resource, such as a
// link, a disk or the processor, so that it stays busy without a queue in front
// of urgent work.
package congestion

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	minWindowSize = 128 << 10
	// One round trip changes the size by at most these factors.
	maxGrowth, maxShrink = 1.25, 0.7
	// baseRiseDivisor is the number of probes over which the base follows a longer route.
	baseRiseDivisor = 32
	// pauseFactor is the length of a pause as a multiple of the delay beyond the target.
	pauseFactor = 8
)

// Options configures a Window. Sizes are in bytes.
type Options struct {
	InitialSize, MaxSize int64
	// InitialRoundTrip stands for the round trip without a queue until a shorter one is seen.
	InitialRoundTrip time.Duration
	// TargetQueueDelay is how much the bytes in flight may add to the round trip.
	TargetQueueDelay time.Duration
	// WaitingShare is the share of the waiting bytes by which the size grows in each
	// round trip. Windows that share a resource then divide it by the lengths of
	// their queues, and so have equal waits.
	WaitingShare float64
	// MaxPause lets a window of the smallest size yield further. After a round trip
	// above the target, it keeps the bytes in flight for up to this much longer.
	MaxPause time.Duration
}

// Priority orders the waiters of a Window.
type Priority uint8

// The priorities, in order of admission.
const (
	PriorityUrgent Priority = iota
	PriorityNormal
	priorityCount
)

// Window is a semaphore of bytes whose size follows the round trip of the
// resource. It is safe for concurrent use.
type Window struct {
	options Options

	mutex         sync.Mutex
	size          float64
	inFlight      int64
	waiting       int64
	baseRoundTrip time.Duration // Without a queue.
	waiters       [priorityCount][]*waiter
}

type waiter struct {
	byteCount int64
	admitted  chan struct{}
}

// NewWindow returns a Window with nothing in flight.
func NewWindow(options Options) *Window {
	return &Window{options: options, size: float64(options.InitialSize), baseRoundTrip: options.InitialRoundTrip}
}

// Acquire waits until the window is not full. byteCount may exceed its size.
func (w *Window) Acquire(ctx context.Context, priority Priority, byteCount int64) error {
	queued := &waiter{byteCount: byteCount, admitted: make(chan struct{})}
	w.mutex.Lock()
	w.waiters[priority] = append(w.waiters[priority], queued)
	w.waiting += byteCount
	w.admitWaitersLocked()
	w.mutex.Unlock()
	select {
	case <-queued.admitted:
		return nil
	case <-ctx.Done():
	}

	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.Index(w.waiters[priority], queued)
	if index < 0 {
		return nil // It was admitted meanwhile.
	}
	w.waiters[priority] = slices.Delete(w.waiters[priority], index, index+1)
	w.waiting -= byteCount
	return ctx.Err()
}

// AcquireTimed is Acquire at normal priority for one operation, whose result the caller
// passes to release. The time until then counts as a round trip if the operation succeeded.
func (w *Window) AcquireTimed(ctx context.Context, byteCount int64) (release func(error), err error) {
	if err := w.Acquire(ctx, PriorityNormal, byteCount); err != nil {
		return nil, err
	}
	start := time.Now()
	return func(err error) {
		if err != nil {
			w.Release(byteCount)
		} else {
			w.releaseWithRoundTrip(byteCount, time.Since(start))
		}
	}, nil
}

// Release returns bytes whose round trip says nothing about the queue.
func (w *Window) Release(byteCount int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.inFlight -= byteCount
	w.admitWaitersLocked()
}

// releaseWithRoundTrip returns bytes that the resource took roundTrip to serve.
// The sample counts by their share of the bytes in flight. It never raises the
// base: windows that share a disk would each take the others' queue for it.
func (w *Window) releaseWithRoundTrip(byteCount int64, roundTrip time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.resizeLocked(roundTrip, float64(byteCount)/float64(w.inFlight))
	excess := roundTrip - w.baseRoundTrip - w.options.TargetQueueDelay
	if pause := min(pauseFactor*excess, w.options.MaxPause); pause > 0 && w.size == minWindowSize {
		time.AfterFunc(pause, func() { w.Release(byteCount) })
		return
	}
	w.inFlight -= byteCount
	w.admitWaitersLocked()
}

// ObserveProbe reports the round trip of a probe that queued behind the bytes in flight.
func (w *Window) ObserveProbe(roundTrip time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.inFlight == 0 || w.size == minWindowSize { // Sending less would not shorten the round trip.
		w.baseRoundTrip += (roundTrip - w.baseRoundTrip) / baseRiseDivisor
	}
	w.resizeLocked(roundTrip, 1)
	w.admitWaitersLocked()
}

func (w *Window) resizeLocked(roundTrip time.Duration, weight float64) {
	w.baseRoundTrip = min(w.baseRoundTrip, roundTrip)
	factor := min(max(float64(w.baseRoundTrip+w.options.TargetQueueDelay)/float64(roundTrip+1), maxShrink), maxGrowth)
	if factor < 1 || w.isFullLocked() { // Only a window that is in use may grow.
		size := w.size*math.Pow(factor, weight) + weight*w.options.WaitingShare*float64(w.waiting)
		w.size = min(max(size, minWindowSize), float64(w.options.MaxSize))
	}
}

func (w *Window) isFullLocked() bool { return float64(w.inFlight) >= w.size }

func (w *Window) admitWaitersLocked() {
	for priority := range w.waiters {
		for queue := &w.waiters[priority]; len(*queue) > 0 && !w.isFullLocked(); *queue = (*queue)[1:] {
			w.inFlight += (*queue)[0].byteCount
			w.waiting -= (*queue)[0].byteCount
			close((*queue)[0].admitted)
		}
	}
}
