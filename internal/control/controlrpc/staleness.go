package controlrpc

import (
	"context"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// MaxCatalogAge is how long a node serves after it last confirmed that it knows every revoked
	// key and grant. It runs on the monotonic clock, so a restarted node confirms before it serves.
	MaxCatalogAge = time.Minute
	// RevocationDelay is how long after a change no node serves without it,
	// if the rates of the monotonic clocks differ by less than 10%.
	RevocationDelay = MaxCatalogAge + MaxCatalogAge/10
)

var errStaleCatalog = fmt.Errorf("%w, so this node cannot tell which keys and grants are revoked", control.ErrUnavailable)

// hasUsableCatalog reports whether the node may authorize reads at now.
func (s *leaseState) hasUsableCatalog(now time.Time) bool {
	return s.allowsStaleReads || now.Before(s.catalogExpiresAt)
}

// WaitForCatalog returns ErrUnavailable unless the node's catalog is recent enough to authenticate
// a request. After a start it waits for the first renewal, which may need an election.
func (c *Client) WaitForCatalog(ctx context.Context) error {
	for {
		state, now := c.lease.Load(), time.Now()
		if state.hasUsableCatalog(now) {
			return c.waitForRevocations(ctx)
		}
		if deadline := state.startedAt.Add(electionLapseTimeout); !now.Before(deadline) || waitForChangeUntil(ctx, state, deadline) != nil {
			return errStaleCatalog
		}
	}
}

// waitForRevocations returns ErrUnavailable unless the node adopts, within lapseTimeout, the revocations that its last renewal announced.
func (c *Client) waitForRevocations(ctx context.Context) error {
	answer := c.renewal.Load()
	if answer == nil {
		return nil
	}
	announced, deadline := answer.response.Configuration, answer.sentAt.Add(lapseTimeout)
	for {
		state := c.lease.Load()
		if known := state.configuration; state.allowsStaleReads || known.Revision >= announced.Revision || known.CatalogRevision >= announced.RevocationRevision {
			return nil
		}
		if !time.Now().Before(deadline) || waitForChangeUntil(ctx, state, deadline) != nil {
			return fmt.Errorf("%w, or this node cannot store the revocation at catalog revision %d", control.ErrUnavailable, announced.RevocationRevision)
		}
	}
}

// IsRefusingReads reports whether the node's catalog is older than MaxCatalogAge, with no operator's exemption.
func (c *Client) IsRefusingReads() bool { return !c.lease.Load().hasUsableCatalog(time.Now()) }

// GetConfigurationAge returns the time since the control group last confirmed the node's
// Configuration. It reports false if it has not done so since the node started.
func (c *Client) GetConfigurationAge() (age time.Duration, isKnown bool) {
	expiresAt := c.lease.Load().catalogExpiresAt
	return time.Since(expiresAt.Add(-MaxCatalogAge)), !expiresAt.IsZero()
}

// AllowStaleReads lifts MaxCatalogAge on node until it restarts or reaches the control group.
func (r *Remote) AllowStaleReads(ctx context.Context, node topology.NodeID) error {
	_, err := transport.CallJSON[struct{}](ctx, r.transport, node, transport.LaneControl, methodAllowStaleReads, struct{}{})
	return err
}

func (c *Client) handleAllowStaleReads(context.Context, topology.NodeID, struct{}) (struct{}, error) {
	c.updateLease(func(state *leaseState) { state.allowsStaleReads = true })
	c.options.Logger.Warn("an operator allowed reads without the control group")
	return struct{}{}, nil
}
