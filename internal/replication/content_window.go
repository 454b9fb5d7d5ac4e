package replication

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/shard"
)

const (
	minWindowSize = 128 << 10
	// maxWindowSize allows a node 1.6 Gbit/s at a round trip of 60 ms.
	maxWindowSize = 12 << 20
	// targetQueueDelay is the queue that keeps the link busy. Offers and control
	// messages wait in it too.
	targetQueueDelay = 50 * time.Millisecond
	// One sample changes the size by at most these factors.
	maxWindowGrowth, maxWindowShrink = 1.25, 0.7
	// baseRiseDivisor is the number of samples over which the base follows a longer route.
	baseRiseDivisor = 32
)

// contentWindow limits the body bytes that a node has in flight to the other
// cluster, and admits urgent content first. Its size follows the round trip of
// heartbeats, so content fills the link without building a queue, and yields to offers.
type contentWindow struct {
	mutex         sync.Mutex
	size          float64
	inFlight      int64
	baseRoundTrip time.Duration // Without a queue.
	waiters       [shard.PriorityCount][]*windowWaiter
}

type windowWaiter struct {
	byteCount int64
	admitted  chan struct{}
}

func newContentWindow() *contentWindow {
	return &contentWindow{size: 8 * minWindowSize, baseRoundTrip: requestTimeout}
}

// acquire waits until the window is not full. byteCount may exceed its size.
func (c *contentWindow) acquire(ctx context.Context, priority shard.Priority, byteCount int64) error {
	waiter := &windowWaiter{byteCount: byteCount, admitted: make(chan struct{})}
	c.mutex.Lock()
	c.waiters[priority] = append(c.waiters[priority], waiter)
	c.admitWaitersLocked()
	c.mutex.Unlock()
	select {
	case <-waiter.admitted:
		return nil
	case <-ctx.Done():
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.Index(c.waiters[priority], waiter)
	if index < 0 {
		return nil // It was admitted meanwhile.
	}
	c.waiters[priority] = slices.Delete(c.waiters[priority], index, index+1)
	return ctx.Err()
}

func (c *contentWindow) release(byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.inFlight -= byteCount
	c.admitWaitersLocked()
}

func (c *contentWindow) observeRoundTrip(roundTrip time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.inFlight == 0 || c.size == minWindowSize { // Sending less would not shorten the round trip.
		c.baseRoundTrip += (roundTrip - c.baseRoundTrip) / baseRiseDivisor
	}
	c.baseRoundTrip = min(c.baseRoundTrip, roundTrip)
	factor := min(max(float64(c.baseRoundTrip+targetQueueDelay)/float64(roundTrip+1), maxWindowShrink), maxWindowGrowth)
	if factor < 1 || c.isFullLocked() { // Only a window that is in use may grow.
		c.size = min(max(c.size*factor, minWindowSize), maxWindowSize)
		c.admitWaitersLocked()
	}
}

func (c *contentWindow) isFullLocked() bool { return float64(c.inFlight) >= c.size }

func (c *contentWindow) admitWaitersLocked() {
	for priority := range c.waiters {
		for queue := &c.waiters[priority]; len(*queue) > 0 && !c.isFullLocked(); *queue = (*queue)[1:] {
			c.inFlight += (*queue)[0].byteCount
			close((*queue)[0].admitted)
		}
	}
}
