package controlrpc

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

// leaseWaitMargin is the part of a lease that WaitWithinLease leaves for the response.
const leaseWaitMargin = 250 * time.Millisecond

// WaitWithinLease runs wait between the confirmation of a write of epoch and its acknowledgement. The context of wait ends before the lease
// does, and as soon as a failover is pending. A switchover lets it finish. The result is that of ConfirmWrite, except after a switchover.
func (c *Client) WaitWithinLease(ctx context.Context, epoch object.Epoch, wait func(context.Context)) error {
	c.writesInFlight.Add(1)
	defer c.ReleaseWrite()
	waitContext, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		defer cancel()
		for {
			state := c.lease.Load()
			deadline := state.expiresAt.Add(-leaseWaitMargin)
			if state.configuration.Epoch != epoch || !state.admitsRead(time.Now().Add(leaseWaitMargin)) || waitForChangeUntil(waitContext, state, deadline) != nil {
				return
			}
		}
	})
	wait(waitContext)
	cancel()
	watcher.Wait()
	// A switchover can void the lease just before the call, and activates the next epoch only once the write has shipped.
	if configuration := c.GetConfiguration(); configuration.IsSwitchingOver() || (configuration.Forwarding && configuration.Epoch == epoch+1) {
		return nil
	}
	return c.ConfirmWrite(ctx, epoch)
}
