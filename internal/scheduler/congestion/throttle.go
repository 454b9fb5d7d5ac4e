// Package congestion keeps users' requests from filling the Go runtime's run queue.
package congestion

import "runtime"

// Throttle keeps many goroutines of one kind from filling the scheduler's run
// queue. The scheduler has no priorities: behind thousands of requests, lease
// renewals, Raft heartbeats and the loop that accepts connections wait for seconds.
//
// A turn is held only across a yield, never across I/O, so a slow client delays nobody.
type Throttle chan struct{}

// NewThrottle returns a Throttle with turnsPerThread turns for each of GOMAXPROCS.
func NewThrottle(turnsPerThread int) Throttle {
	return make(Throttle, turnsPerThread*runtime.GOMAXPROCS(0))
}

// WaitForTurn lets at most cap(t) callers proceed in each pass over the run queue.
func (t Throttle) WaitForTurn() {
	t <- struct{}{}
	runtime.Gosched()
	<-t
}
