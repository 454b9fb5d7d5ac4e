package scheduler

import (
	"runtime"
	"sync/atomic"
)

// Throttle keeps many goroutines of one kind from filling the Go runtime's run
// queue. The runtime has no priorities: behind thousands of requests, lease
// renewals, Raft heartbeats and the loop that accepts connections wait for seconds.
//
// A slot is held only across a yield, never across I/O, so a slow client delays nobody.
type Throttle chan struct{}

// NewThrottle returns a Throttle with slotsPerThread slots for each of GOMAXPROCS.
func NewThrottle(slotsPerThread int) Throttle {
	return make(Throttle, slotsPerThread*runtime.GOMAXPROCS(0))
}

// YieldProcessor lets at most cap(t) callers proceed in each pass over the run queue.
func (t Throttle) YieldProcessor() { t.YieldProcessorUnless(new(atomic.Bool)) }

// YieldProcessorUnless is YieldProcessor, but while isBypassed is set, the callers that wait proceed at once.
// They would otherwise starve, because goroutines that bypass t lengthen each pass.
func (t Throttle) YieldProcessorUnless(isBypassed *atomic.Bool) {
	t <- struct{}{}
	if !isBypassed.Load() {
		runtime.Gosched()
	}
	<-t
}
