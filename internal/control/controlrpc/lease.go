package controlrpc

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// lapseTimeout is how long requests wait for a lease that should come. It
	// runs from the start of the lapse, so an isolated node soon refuses at once.
	lapseTimeout = 2 * time.Second
	// electionLapseTimeout replaces lapseTimeout while the node reaches a quorum of the
	// control voters. It covers four elections in a row, each of up to 2 s.
	electionLapseTimeout = 8 * time.Second
	// SwitchoverTimeout bounds a switchover from its pending epoch to its activation or abort.
	SwitchoverTimeout = 5 * time.Second
	// ForwardingPeriod is how long the old primary forwards requests after a
	// switchover. It passes the primary health check during the first half, so
	// that a load balancer always has a server that answers correctly.
	ForwardingPeriod = 3 * time.Second
)

// Role is the value of the x-epochstore-role header.
type Role string

// The roles of a node.
const (
	RolePrimary Role = "primary" // It holds a lease.
	RoleStandby Role = "standby" // The other cluster owns the epoch.
	RoleFenced  Role = "fenced"  // Its cluster owns the last epoch that it knows, but it holds no lease.
)

// RoleStatus is what a response says about the cluster that served it.
type RoleStatus struct {
	Role Role
	// Cluster is the cluster whose shards serve the request. It is the node's
	// own, except while the node forwards requests after a switchover.
	Cluster   topology.Site
	Primary   topology.Site
	Epoch     object.Epoch
	Undrained bool
}

// leaseState is an immutable view of a node's right to serve.
type leaseState struct {
	site          topology.Site
	configuration *control.Configuration
	epochSeenAt   time.Time
	// hasData is false for a node that is no member or whose cluster is being rebuilt.
	hasData bool
	// isEligible reports whether configuration grants this node a lease, and
	// eligibleSince is the first known revision that did so in this epoch.
	isEligible    bool
	eligibleSince uint64

	startedAt        time.Time
	catalogExpiresAt time.Time // MaxCatalogAge after the last renewal whose Configuration was adopted.
	allowsStaleReads bool

	uploadHold *uploadHold // The latest one, or nil.

	leaseEpoch object.Epoch
	expiresAt  time.Time
	lapseAt    time.Time     // expiresAt, or when the node became eligible if that is later.
	waitUntil  time.Time     // Requests wait for a lease until then.
	changed    chan struct{} // Closed when the state is replaced.
}

// holdsLease reports whether no later epoch can be active at now.
func (s *leaseState) holdsLease(now time.Time) bool {
	return s.leaseEpoch == s.configuration.Epoch && now.Before(s.expiresAt)
}

// admitsWrite reports whether a new write runs under the lease.
func (s *leaseState) admitsWrite(now time.Time) bool { return s.isEligible && s.holdsLease(now) }

// admitsRead reports whether a new read runs under the lease. A pending switchover
// stops writes at once, and the primary's reads only when the lease is voided or expires.
func (s *leaseState) admitsRead(now time.Time) bool {
	return (s.isEligible || (s.isSwitchingOver() && s.site == s.configuration.GetPrimary())) && s.holdsLease(now)
}

func (s *leaseState) isSwitchingOver() bool { return s.hasData && s.configuration.IsSwitchingOver() }

// expectsLease reports whether a request that is not admitted should wait.
func (s *leaseState) expectsLease(now time.Time) bool {
	return (s.isEligible || s.isSwitchingOver()) && now.Before(s.waitUntil)
}

func (s *leaseState) getRole(now time.Time) RoleStatus {
	c := s.configuration
	status := RoleStatus{Role: RoleStandby, Cluster: s.site, Primary: c.GetPrimary(), Epoch: c.Epoch, Undrained: c.HasUndrainedEpoch()}
	switch {
	case s.admitsRead(now):
		status.Role, status.Cluster = RolePrimary, status.Primary
	case s.site == status.Primary:
		status.Role = RoleFenced
	}
	return status
}

func (c *Client) updateLease(update func(*leaseState)) {
	c.leaseMutex.Lock()
	defer c.leaseMutex.Unlock()
	previous := c.lease.Load()
	next := *previous
	next.changed = make(chan struct{})
	update(&next)
	c.lease.Store(&next)
	close(previous.changed)
}

func (c *Client) setLeaseConfiguration(configuration *control.Configuration) {
	c.updateLease(func(state *leaseState) {
		previous, wasEligible, now := state.configuration, state.isEligible, time.Now()
		state.configuration = configuration
		state.hasData, state.isEligible = configuration.HasDataOn(c.self), configuration.GrantsLease(c.self)

		isNewEpoch := previous == nil || previous.Epoch != configuration.Epoch
		if isNewEpoch {
			state.epochSeenAt = now
		}
		switch {
		case state.isEligible && (isNewEpoch || !wasEligible):
			state.eligibleSince, state.lapseAt, state.waitUntil = configuration.Revision, now, now.Add(lapseTimeout)
		case configuration.IsSwitchingOver() && (isNewEpoch || !previous.IsSwitchingOver()):
			state.waitUntil = now.Add(SwitchoverTimeout + lapseTimeout)
		}
	})
}

// waitForChange blocks until state is replaced, its waitUntil passes or ctx ends.
func waitForChange(ctx context.Context, state *leaseState) error {
	return waitForChangeUntil(ctx, state, state.waitUntil)
}

func waitForChangeUntil(ctx context.Context, state *leaseState, deadline time.Time) error {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-state.changed:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// GetRole returns the node's role without blocking.
func (c *Client) GetRole() RoleStatus { return c.lease.Load().getRole(time.Now()) }

// IsPrimary answers the primary health check: whether a load balancer should
// send requests to this node. It stays true while a switchover holds requests,
// and is false for a leaving node, which still serves those that arrive.
func (c *Client) IsPrimary() bool {
	state, now := c.lease.Load(), time.Now()
	isOwner := state.site == state.configuration.GetPrimary()
	switch {
	case slices.Contains(state.configuration.Leaving, c.self):
		return false
	case state.configuration.IsSwitchingOver():
		return isOwner && state.expectsLease(now)
	case state.configuration.Forwarding && !isOwner:
		return state.hasData && now.Sub(state.epochSeenAt) < ForwardingPeriod/2
	}
	return state.admitsWrite(now)
}

// AcquireWrite admits a write, or returns ErrNotPrimary. It waits out a short
// lapse of the lease and a switchover. The caller sends the write to the shards
// of topology.GetOwner(epoch), calls ConfirmWrite and then ReleaseWrite.
func (c *Client) AcquireWrite(ctx context.Context) (object.Epoch, error) {
	for {
		// Counting first makes a seal either wait for this write or be seen by it.
		c.writesInFlight.Add(1)
		state, now := c.lease.Load(), time.Now()
		if state.admitsWrite(now) {
			return state.leaseEpoch, nil
		}
		c.writesInFlight.Add(-1)
		if !state.expectsLease(now) || waitForChange(ctx, state) != nil {
			return 0, control.ErrNotPrimary
		}
	}
}

// ConfirmWrite returns nil if a committed write of epoch may be acknowledged,
// and otherwise ErrOutcomeUnknown. It waits out a short lapse of the lease.
func (c *Client) ConfirmWrite(ctx context.Context, epoch object.Epoch) error {
	for {
		state, now := c.lease.Load(), time.Now()
		isCurrent := state.configuration.Epoch == epoch
		if isCurrent && state.holdsLease(now) {
			return nil
		}
		if !isCurrent || !state.isEligible || !state.expectsLease(now) || waitForChange(ctx, state) != nil {
			return fmt.Errorf("%w: the lease for epoch %d ended before the write was acknowledged", control.ErrOutcomeUnknown, epoch)
		}
	}
}

// ReleaseWrite ends a write that AcquireWrite admitted.
func (c *Client) ReleaseWrite() { c.writesInFlight.Add(-1) }

// BeginRead admits a read. It waits as AcquireWrite does, but a node without a
// lease still serves. The caller reads from the shards of the result's Cluster
// and then calls ConfirmRead. A cluster that is being rebuilt returns ErrNotPrimary,
// and a node whose catalog is older than MaxCatalogAge returns ErrUnavailable.
func (c *Client) BeginRead(ctx context.Context) (RoleStatus, error) {
	for {
		state, now := c.lease.Load(), time.Now()
		if !state.hasData {
			return state.getRole(now), fmt.Errorf("%w, and has no complete copy of the data", control.ErrNotPrimary)
		}
		if !state.hasUsableCatalog(now) {
			if err := c.WaitForCatalog(ctx); err != nil {
				return state.getRole(now), err
			}
			continue
		}
		if state.admitsRead(now) || !state.expectsLease(now) || waitForChange(ctx, state) != nil {
			return state.getRole(now), nil
		}
	}
}

// ConfirmRead returns the role to report for a read that BeginRead admitted
// with begun: primary only if the lease for its epoch is still valid.
func (c *Client) ConfirmRead(begun RoleStatus) RoleStatus {
	state := c.lease.Load()
	if begun.Role == RolePrimary && (state.configuration.Epoch != begun.Epoch || !state.holdsLease(time.Now())) {
		begun.Role = RoleFenced
	}
	return begun
}
