package admission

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

	mutex     sync.Mutex
	waiting   Queue[*operation]
	nextStart time.Time
	hasTimer  bool
}

type operation struct {
	class         Class
	byteCount     int64
	jobStart      time.Time
	started       chan struct{}
	inFlightBytes int64 // Of its Resource, once it has started.

	// For a Transfer. begin reduces byteCount to the first of pieceCount pieces.
	isDivisible bool
	pieceCount  int
}

type jobStartKey struct{}

// BeginJob returns a context whose operations precede those of later jobs in their class. Jobs
// that took turns would all end at the same time, and their next steps would be a burst.
func BeginJob(ctx context.Context) context.Context {
	return context.WithValue(ctx, jobStartKey{}, time.Now())
}

// BeginBulkJob is BeginJob for a job that yields to those that begin within delay.
func BeginBulkJob(ctx context.Context, delay time.Duration) context.Context {
	return context.WithValue(ctx, jobStartKey{}, time.Now().Add(delay))
}

// getJobStart treats an operation outside any job as a job of its own.
func getJobStart(ctx context.Context) time.Time {
	if start, found := ctx.Value(jobStartKey{}).(time.Time); found {
		return start
	}
	return time.Now()
}

// waitForStart returns when queued may start, in the class of ctx.
func (d *dispatcher) waitForStart(ctx context.Context, queued *operation) error {
	class := GetClass(ctx)
	queued.class, queued.started, queued.jobStart = class, make(chan struct{}), getJobStart(ctx)
	d.mutex.Lock()
	d.waiting.Insert(class, queued, func(other *operation) bool { return other.jobStart.After(queued.jobStart) })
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
		next := d.waiting.Pop()
		d.postponeLocked(d.begin(next))
		close(next.started)
	}
}

func (d *dispatcher) handleTimer() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hasTimer = false
	d.dispatchLocked()
}

// postponeLocked delays the next start by interval. A timer that fires up to two slices late costs no throughput.
func (d *dispatcher) postponeLocked(interval time.Duration) {
	if earliest := time.Now().Add(-2 * SliceDuration); d.nextStart.Before(earliest) {
		d.nextStart = earliest
	}
	d.nextStart = d.nextStart.Add(interval)
}
