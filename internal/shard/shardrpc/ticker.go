package shardrpc

import (
	"sync/atomic"
	"time"
)

// tickInterval is the resolution of a Router's timeouts and leader probes.
const tickInterval = 50 * time.Millisecond

// tick is one interval of a sharedTicker.
type tick struct {
	ended chan struct{}
}

// sharedTicker wakes every pending call with one timer, which runs only while
// some call is pending. A timer per call would wake the runtime's poller on the
// path of every request.
type sharedTicker struct {
	current atomic.Pointer[tick]
}

// getTick returns a tick that ends within tickInterval.
func (t *sharedTicker) getTick() *tick {
	for {
		if current := t.current.Load(); current != nil {
			return current
		}
		next := &tick{ended: make(chan struct{})}
		if t.current.CompareAndSwap(nil, next) {
			time.AfterFunc(tickInterval, func() {
				t.current.Store(nil)
				close(next.ended)
			})
			return next
		}
	}
}
