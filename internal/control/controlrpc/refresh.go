package controlrpc

import (
	"context"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
)

// refreshQueue limits a node to one refresh in flight. Any client can cause
// refreshes, by naming an unknown bucket or access key, and they must not delay
// lease renewals.
type refreshQueue struct {
	readLock   chan struct{} // Holds an element during a read, and guards lastNumber.
	startCount atomic.Uint64 // The number of reads that have started.
	lastNumber uint64        // The one-based number of the last read that succeeded.
}

// Refresh returns a Configuration that includes every change completed before
// the call, or ErrUnavailable. Concurrent calls share a read that starts after them.
func (r *Remote) Refresh(ctx context.Context) (*control.Configuration, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	queue := &r.refreshes
	earlierCount := queue.startCount.Load()
	if wait.AcquireSlot(ctx, queue.readLock) != nil {
		return nil, control.ErrUnavailable
	}
	defer func() { <-queue.readLock }()
	if queue.lastNumber <= earlierCount {
		number := queue.startCount.Add(1)
		answer, err := r.readFromLeader(ctx, readRequest{})
		if err == nil {
			err = r.adoptFrom(ctx, answer.voter, answer.response.Configuration)
		}
		if err != nil {
			return nil, err
		}
		queue.lastNumber = number
	}
	return r.GetConfiguration(), nil
}
