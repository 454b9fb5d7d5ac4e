package controlrpc

import (
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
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
	// knows, and that group may still have a quorum. None of its voters need be in the forced cluster.
	c.probeVoters(ctx, c.listOtherClusterNodes()...)

	ticker := time.NewTicker(RenewalInterval)
	defer ticker.Stop()
	waitForRenewal := func() {
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-c.renewNow:
		}
	}
	areWatermarksConfirmed := false
	var acceptedGeneration uint32
	for ctx.Err() == nil {
		if c.isSuperseded() {
			waitForRenewal()
			continue
		}
		request := readRequest{Report: new(c.getReport()), InheritedWatermarks: c.inheritedWatermarks.Load(), VoterMarks: c.getUncommittedVoterMarks()}
		if areWatermarksConfirmed {
			request.Watermarks = c.replicas.GetWatermarks()
		}
		attempt, cancel := context.WithTimeout(ctx, renewalTimeout)
		answer, err := c.readFromLeader(attempt, request)
		cancel()
		if err == nil && !areWatermarksConfirmed { // The watermarks are those of the groups that this Configuration assigns.
			err = c.adoptFrom(ctx, answer.voter, answer.response.Configuration)
		}
		if errors.Is(err, errNoSpace) {
			waitForRenewal()
			continue
		}
		if err != nil {
			c.renewalFailureCount.Add(1)
			// The voters may have changed. A silent one must not delay the next renewal.
			c.goroutines.Go(func() {
				// The shards wait for their watermarks through an election, so that old disks never serve under its leases.
				if !c.probeVoters(ctx) || time.Since(startedAt) >= electionLapseTimeout {
					c.replicas.SkipWatermarks()
				}
				c.confirmRestoredVoters(ctx)
			})
			continue
		}
		if c.renewalCount.Add(1) == 1 {
			close(c.onFirstRenewal)
		}
		c.recordFailureEvidence(&answer)
		c.inheritedWatermarks.CompareAndSwap(request.InheritedWatermarks, nil)
		c.replicas.SetNewShards(answer.response.NewShards) // It precedes ConfirmWatermarks, which admits proposals.
		if !areWatermarksConfirmed && !answer.response.AreWatermarksWithheld {
			if !c.GetConfiguration().HasOutdatedWatermarks(c.self.GetSite()) {
				c.replicas.AllowMovedDisks()
			}
			if !c.isPromotedOnRestoredDisks() {
				c.replicas.MarkWatermarksIncomplete()
			}
			c.replicas.ConfirmWatermarks(answer.response.StoredWatermarks)
			c.goroutines.Go(func() { c.confirmVoterMarks(ctx, answer.response.VoterMarks) })
			areWatermarksConfirmed = true
		}
		if known := c.GetConfiguration(); areWatermarksConfirmed && known.GetGeneration() != acceptedGeneration && c.isPromotedOnRestoredDisks() {
			c.replicas.AcceptRestoredQuorums(known.ListRestoredShards())
			acceptedGeneration = known.GetGeneration()
		}
		if c.extendLease(&answer); answer.response.Configuration != nil {
			c.renewal.Store(&answer)
			wait.Notify(c.onRenewal)
		}
		waitForRenewal()
	}
}

// WaitForRenewal returns nil once the node has reached a serving control leader since its start.
func (c *Client) WaitForRenewal(ctx context.Context) error {
	select {
	case <-c.onFirstRenewal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// listOtherClusterNodes returns the members of the peer of this node's cluster. A witness has no peer.
func (c *Client) listOtherClusterNodes() []topology.NodeID {
	if c.self.GetSite() == topology.Witness {
		return nil
	}
	return c.GetConfiguration().ListNodeIDs(c.self.GetSite().GetPeer())
}

// probeVoters adopts the newest Configuration of the control voters and of others. If a quorum answers, the
// node is not isolated and lacks only a leader, so requests keep waiting for the lease.
func (c *Client) probeVoters(ctx context.Context, others ...topology.NodeID) (hasQuorum bool) {
	answered := c.synchronizeConfigurations(ctx, append(control.SubtractNodes(c.GetConfiguration().ListPossibleVoters(), others), others...))
	if !c.GetConfiguration().HasControlQuorum(answered) {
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

// synchronizeConfigurations is Exchange that also offers this node's Configuration to those of nodes that have an older one.
// They may know no running member that has it, and without a leader nobody else tells them who the voters are.
func (c *Client) synchronizeConfigurations(ctx context.Context, nodes []topology.NodeID) []topology.NodeID {
	exchange, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	return CallNodes(nodes, func(node topology.NodeID) error {
		response, err := c.callExchange(exchange, node, nil)
		if known := c.GetConfiguration(); err == nil && response.Revision < known.Revision && !c.isSuperseded() {
			c.goroutines.Go(func() { c.Exchange(ctx, []topology.NodeID{node}, known) })
		}
		return err
	})
}

// renewal is a linearizable read that carried the node's report.
type renewal = leaderResponse[readResponse]

// adoptRenewals adopts what the renewals announce, so that no renewal waits for the catalog or the disk.
func (c *Client) adoptRenewals(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.onRenewal:
			if answer := c.renewal.Load(); c.adoptFrom(ctx, answer.voter, answer.response.Configuration) == nil {
				c.extendLease(answer)
			}
		}
	}
}

// extendLease records a renewal, before or after the adoption of its Configuration.
// If the node became eligible only at a later revision, it renews again.
// A renewal that was sent during an adoption may carry no Configuration, although that of the lease is older.
func (c *Client) extendLease(answer *renewal) {
	c.updateLease(func(state *leaseState) {
		known, revision := state.configuration, answer.response.Revision
		if known.Revision >= revision {
			state.catalogExpiresAt, state.allowsStaleReads = getLaterTime(state.catalogExpiresAt, answer.sentAt.Add(MaxCatalogAge)), false
		} else if latest := answer.response.Configuration; latest == nil || latest.Epoch != known.Epoch || !latest.GrantsLease(c.self) || latest.RevocationRevision > known.CatalogRevision {
			return
		}
		expiresAt := answer.sentAt.Add(LeaseDuration)
		switch {
		case !state.isEligible || expiresAt.After(state.catalogExpiresAt) || expiresAt.Before(state.expiresAt):
		case revision < state.eligibleSince:
			wait.Notify(c.renewNow)
		default:
			state.leaseEpoch, state.expiresAt = known.Epoch, expiresAt
			state.lapseAt, state.waitUntil = expiresAt, expiresAt.Add(lapseTimeout)
		}
	})
}

func getLaterTime(x, y time.Time) time.Time {
	if x.After(y) {
		return x
	}
	return y
}

// handleSealNode voids the lease once the admitted writes have ended. Renewals
// in flight cannot restore it, because the node now knows the pending epoch.
func (c *Client) handleSealNode(ctx context.Context, from topology.NodeID, configuration *control.Configuration) (struct{}, error) {
	if err := c.adoptFrom(ctx, from, configuration); err != nil {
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
