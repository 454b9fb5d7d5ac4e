package replication

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/shard"
)

// contentWindowSize is the number of body bytes that a node has in flight to
// the other cluster: 1.6 Gbit/s per node at a round trip of 60 ms.
const contentWindowSize = 12 << 20

// contentWindow limits the content in flight, and admits urgent content first.
type contentWindow struct {
	bytes *semaphore.Weighted
	// normalWaiter lets only one normal transfer queue for bytes at a time, so
	// an urgent one has at most one ahead of it.
	normalWaiter chan struct{}
}

func newContentWindow() *contentWindow {
	return &contentWindow{bytes: semaphore.NewWeighted(contentWindowSize), normalWaiter: make(chan struct{}, 1)}
}

func (c *contentWindow) acquire(ctx context.Context, priority shard.Priority, size int64) error {
	if priority == shard.PriorityNormal {
		if err := acquire(ctx, c.normalWaiter); err != nil {
			return err
		}
		defer func() { <-c.normalWaiter }()
	}
	return c.bytes.Acquire(ctx, size)
}

func (c *contentWindow) release(size int64) { c.bytes.Release(size) }
