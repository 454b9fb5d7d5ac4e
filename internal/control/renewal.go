package control

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// LeaseDuration runs from the moment at which a node sent its renewal.
	LeaseDuration = 2500 * time.Millisecond
	// LeaseExpiry is how long after an epoch is seen pending every lease has
	// expired, if the rates of the monotonic clocks differ by less than 10%.
	LeaseExpiry = LeaseDuration + LeaseDuration/10
	// RenewalInterval is the time between a node's renewals.
	RenewalInterval = 250 * time.Millisecond
	// renewalTimeout bounds one renewal, including the search for the leader.
	renewalTimeout = LeaseDuration / 2
)

// renewLeases renews the lease until ctx ends. Nodes that get no lease renew
// too: the read brings them the Configuration and carries their report.
func (c *Client) renewLeases(ctx context.Context) {
	startedAt := time.Now()
	// A forced failover may have replaced the control group that this node
	// knows, and that group may still have a quorum.
	c.probeVoters(ctx)

	ticker := time.NewTicker(RenewalInterval)
	defer ticker.Stop()
	areMarksConfirmed := false
	for ctx.Err() == nil {
		request := readRequest{Report: new(c.getReport())}
		if areMarksConfirmed {
			request.Marks = c.replicas.GetMarks()
		}
		attempt, cancel := context.WithTimeout(ctx, renewalTimeout)
		response, sentAt, err := c.read(attempt, request)
		cancel()
		if err != nil {
			c.renewalFailureCount.Add(1)
			// The voters may have changed. A silent one must not delay the next renewal.
			c.goroutines.Go(func() {
				// The shards wait for their marks through an election, so that old disks never serve under its leases.
				if !c.probeVoters(ctx) || time.Since(startedAt) >= electionLapseTimeout {
					c.replicas.SkipMarks()
				}
			})
			continue
		}
		c.renewalCount.Add(1)
		if !areMarksConfirmed {
			c.replicas.ConfirmMarks(response.StoredMarks)
			areMarksConfirmed = true
		}
		c.extendLease(response.Revision, sentAt)
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-c.renewNow:
		}
	}
}

// probeVoters adopts the newest Configuration of the control voters. If a quorum answers, the
// node is not isolated and lacks only a leader, so requests keep waiting for the lease.
func (c *Client) probeVoters(ctx context.Context) (hasQuorum bool) {
	answered := c.Exchange(ctx, c.GetConfiguration().ListPossibleVoters(), nil)
	voters := c.GetConfiguration().Voters
	if silent := subtractNodes(voters, answered); 2*len(silent) >= len(voters) {
		return false
	}
	c.updateLease(func(state *leaseState) {
		// The next probe ends within renewalTimeout + exchangeTimeout, which is less than LeaseDuration.
		timeout := min(LeaseDuration, time.Until(state.lapseAt.Add(electionLapseTimeout)))
		if state.isEligible && timeout > time.Until(state.waitUntil) {
			state.waitUntil = time.Now().Add(timeout)
		}
	})
	return true
}

// extendLease records a linearizable read that was sent at sentAt and returned
// revision. If the node already knows a later revision, it renews again.
func (c *Client) extendLease(revision uint64, sentAt time.Time) {
	c.updateLease(func(state *leaseState) {
		if revision >= state.eligibleSince && state.isEligible {
			state.leaseEpoch, state.expiresAt = state.configuration.Epoch, sentAt.Add(LeaseDuration)
			state.lapseAt, state.waitUntil = state.expiresAt, state.expiresAt.Add(lapseTimeout)
		} else if state.isEligible {
			wait.Notify(c.renewNow)
		}
	})
}

// handleSealNode voids the lease once the admitted writes have ended. Renewals
// in flight cannot restore it, because the node now knows the pending epoch.
func (c *Client) handleSealNode(ctx context.Context, _ topology.NodeID, configuration *Configuration) (struct{}, error) {
	if err := c.Adopt(configuration); err != nil {
		return struct{}{}, err
	}
	for c.writesInFlight.Load() > 0 && c.GetConfiguration().Epoch == configuration.Epoch {
		if wait.Sleep(ctx, time.Millisecond) != nil {
			return struct{}{}, ctx.Err()
		}
	}
	c.updateLease(func(state *leaseState) {
		if state.leaseEpoch <= configuration.Epoch {
			state.expiresAt = time.Time{}
		}
	})
	return struct{}{}, nil
}
