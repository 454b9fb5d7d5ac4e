package controlrpc

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// UploadHoldDuration bounds the wait of one upload while a switchover is prepared.
	UploadHoldDuration = 600 * time.Millisecond
	// uploadHoldTimeout keeps a silent node from using up the hold of the others.
	uploadHoldTimeout = 200 * time.Millisecond
)

// uploadHold is a period in which large uploads are received but not committed, so that
// replication catches up. It ends on its own if the operator's command is interrupted.
type uploadHold struct {
	epoch       object.Epoch
	deadline    time.Time
	uploadCount atomic.Int64 // Of those that it has delayed and that have not ended.
}

// getUploadHold returns nil unless a hold is in force at now.
func (s *leaseState) getUploadHold(now time.Time) *uploadHold {
	if hold := s.uploadHold; hold != nil && hold.epoch == s.configuration.Epoch && now.Before(hold.deadline) {
		return hold
	}
	return nil
}

// HoldUploads starts a hold on the reachable nodes of both clusters. It ends the previous
// hold, and returns once the uploads that waited for that one have committed.
func (r *Remote) HoldUploads(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, uploadHoldTimeout)
	defer cancel()
	CallNodes(r.GetConfiguration().ListNodeIDs(topology.Clusters[:]...), func(node topology.NodeID) error {
		_, err := transport.CallJSON[struct{}](ctx, r.transport, node, transport.LaneControl, methodHoldUploads, struct{}{})
		return err
	})
}

func (c *Client) handleHoldUploads(ctx context.Context, _ topology.NodeID, _ struct{}) (struct{}, error) {
	if err := c.transport.RequireRole(ctx, pki.RoleFailover, "hold_uploads", ""); err != nil {
		return struct{}{}, err
	}
	var previous *uploadHold
	c.updateLease(func(state *leaseState) {
		previous, state.uploadHold = state.uploadHold, &uploadHold{epoch: state.configuration.Epoch, deadline: time.Now().Add(UploadHoldDuration)}
	})
	ctx, cancel := context.WithTimeout(ctx, uploadHoldTimeout)
	defer cancel()
	for previous != nil && previous.uploadCount.Load() > 0 {
		if err := wait.Sleep(ctx, time.Millisecond); err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, nil
}

// AdmitUpload waits until the current hold, if any, has ended. The caller then commits a large body and calls release.
func (c *Client) AdmitUpload(ctx context.Context) (release func()) {
	state := c.lease.Load()
	hold := state.getUploadHold(time.Now())
	if hold == nil {
		return func() {}
	}
	hold.uploadCount.Add(1)
	for state.getUploadHold(time.Now()) == hold && waitForChangeUntil(ctx, state, hold.deadline) == nil {
		state = c.lease.Load()
	}
	return func() { hold.uploadCount.Add(-1) }
}

// IsShippingUrgent reports whether requests wait for replication: uploads before a
// switchover, writes during it, or reads that are forwarded after it.
func (c *Client) IsShippingUrgent() bool {
	state := c.lease.Load()
	return state.configuration.IsSwitchingOver() || state.configuration.Forwarding || state.getUploadHold(time.Now()) != nil
}
