package scheduler

import "runtime"

// Throttle keeps many goroutines of one kind from filling the Go runtime's run
// queue. The runtime has no priorities: behind thousands of requests, lease
// renewals, Raft heartbeats and the loop that accepts connections wait for seconds.
//
// A slot is held only across a yield, never across I/O, so a slow client delays nobody.
type Throttle chan struct{}

// NewThrottle returns a Throttle with slotsPerThread slots for each of GOMAXPROCS.
func NewThrottle(slotsPerThread int) Throttle {
	return make(Throttle, slotsPerThread*getThreadCount())
}

// YieldProcessor lets at most cap(t) callers proceed in each pass over the run queue.
func (t Throttle) YieldProcessor() {
	t <- struct{}{}
	runtime.Gosched()
	<-t
}
