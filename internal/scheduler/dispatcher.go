package scheduler

import (
	"context"
	"sync"
	"time"
)

// dispatcher starts operations in the order of a Queue, evenly spaced in time.
type dispatcher struct {
	// These run with mutex held. hasCapacity reports whether another operation may be in
	// progress. begin accounts for one that starts, and returns the interval before the next.
	hasCapacity func() bool
	begin       func(*operation) time.Duration
	policy      classPolicy // Unless nil, it replaces the priorities of Queue.

	mutex     sync.Mutex
	waiting   Queue[*operation]
	nextStart time.Time
	hasTimer  bool
}

// classPolicy selects the class whose first operation starts next. Its methods run with the dispatcher's mutex held.
type classPolicy interface {
	// selectClass returns a class that has an operation in waiting, which is not empty.
	selectClass(waiting *Queue[*operation]) Class
	recordStart(class Class, byteCount int64)
}

type operation struct {
	byteCount int64
	started   chan struct{}

	// For a timeShare. A deferred operation runs later, so it is charged cost at its start.
	isDeferred bool
	cost       time.Duration

	// For a Transfer. begin reduces byteCount to the first of pieceCount pieces.
	isDivisible, isContinuation bool
	pieceCount                  int
}

// waitForStart returns when queued may start, in the class of ctx.
func (d *dispatcher) waitForStart(ctx context.Context, queued *operation) error {
	class := GetClass(ctx)
	queued.started = make(chan struct{})
	d.mutex.Lock()
	if queued.isContinuation {
		d.waiting.PushFront(class, queued)
	} else {
		d.waiting.Push(class, queued)
	}
	d.dispatchLocked()
	d.mutex.Unlock()
	select {
	case <-queued.started:
	case <-ctx.Done():
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.waiting.Remove(class, func(other *operation) bool { return other == queued }) {
			return ctx.Err()
		}
	}
	return nil
}

// dispatchLocked starts the operations that are due.
func (d *dispatcher) dispatchLocked() {
	for d.waiting.Len() > 0 && !d.hasTimer && d.hasCapacity() {
		if delay := time.Until(d.nextStart); delay > 0 {
			d.hasTimer = true
			time.AfterFunc(delay, d.handleTimer)
			return
		}
		d.startNextLocked()
	}
}

func (d *dispatcher) startNextLocked() {
	class := d.waiting.selectClass()
	if d.policy != nil {
		class = d.policy.selectClass(&d.waiting)
	}
	next := d.waiting.popClass(class)
	d.postponeLocked(d.begin(next), 0)
	if d.policy != nil {
		d.policy.recordStart(class, next.byteCount) // begin has reduced it to one piece.
	}
	close(next.started)
}

func (d *dispatcher) handleTimer() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hasTimer = false
	d.dispatchLocked()
}

// postponeLocked delays the next start by interval, which may have begun elapsed ago.
// A timer that fires up to a slice late costs no throughput.
func (d *dispatcher) postponeLocked(interval, elapsed time.Duration) {
	if earliest := time.Now().Add(-elapsed - SliceDuration); d.nextStart.Before(earliest) {
		d.nextStart = earliest
	}
	d.nextStart = d.nextStart.Add(interval)
}
