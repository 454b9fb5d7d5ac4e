package coordinator

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// leadershipPollInterval is how often a voter checks whether it has become the
// leader while an epoch is pending.
const leadershipPollInterval = 20 * time.Millisecond

// runTransitions ends each pending epoch while the node leads the control group.
func (c *Coordinator) runTransitions(ctx context.Context) {
	for ctx.Err() == nil {
		observed, changed := c.getObservation()
		var retry <-chan time.Time
		if observed.configuration.Pending != nil && c.server.GetGroup() != nil {
			if c.getLeaderView() != nil {
				if command := c.prepareTransition(ctx, observed, changed); command != nil {
					c.submitCommand(ctx, command)
				}
			}
			retry = time.After(leadershipPollInterval)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// prepareTransition waits until the pending epoch may end, and returns the
// command that ends it. It returns nil if the configuration changes first.
func (c *Coordinator) prepareTransition(ctx context.Context, observed observation, changed <-chan struct{}) control.Command {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.goroutines.Go(func() {
		select {
		case <-changed:
			cancel()
		case <-ctx.Done():
		}
	})

	var command control.Command = control.ActivateEpoch{Epoch: observed.configuration.Pending.Epoch}
	leasesEndAt := observed.pendingSince.Add(controlrpc.LeaseExpiry)
	if observed.configuration.Pending.Reason == control.ReasonRecovery {
		leasesEndAt = time.Now().Add(controlrpc.LeaseExpiry) // The old group could renew leases until this one had a quorum.
	}
	if observed.configuration.IsSwitchingOver() {
		// The nodes are sealed last, so that they serve reads while the shards drain.
		command = c.drainShards(ctx, observed)
		if c.sealNodes(ctx, observed, leasesEndAt) {
			leasesEndAt = time.Now()
		}
	}
	if wait.Sleep(ctx, time.Until(leasesEndAt)) != nil {
		return nil
	}
	return command
}

// sealNodes reports whether every node that may hold a lease has voided it before deadline.
func (c *Coordinator) sealNodes(ctx context.Context, observed observation, deadline time.Time) bool {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	configuration := observed.configuration
	holders := configuration.ListNodeIDs(configuration.GetPrimary())
	if configuration.Forwarding || time.Since(observed.phaseSince) < controlrpc.LeaseExpiry {
		// The standby may still hold the leases under which it forwarded requests.
		holders = configuration.ListNodeIDs(topology.Clusters[:]...)
	}
	sealed := controlrpc.CallNodes(holders, func(node topology.NodeID) error { return c.client.SealNode(ctx, node, configuration) })
	// A retired node cannot be asked, so its lease has to expire.
	return len(sealed) == len(holders) && wait.Sleep(ctx, time.Until(observed.retiredSince.Add(controlrpc.LeaseExpiry))) == nil
}

// drainShards seals the primary's shards, waits until they have shipped through
// their seals, and returns the command that ends the switchover.
func (c *Coordinator) drainShards(ctx context.Context, observed observation) control.Command {
	// A leader that takes over late still needs time to receive the shards' reports.
	timeout := max(time.Until(observed.pendingSince.Add(controlrpc.SwitchoverTimeout)), reportLifetime)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	configuration := observed.configuration
	pending, shardCount := configuration.Pending.Epoch, configuration.ShardCount
	reports, isDrained := c.client.PollShards(ctx, configuration.GetPrimary(), pending, func(reports controlrpc.ShardReports) bool {
		return reports.GetShippedThrough(shardCount) >= pending-1
	})
	areShardsSealed := reports.HoldsForAll(shardCount, func(report controlrpc.ShardReport) bool { return report.Version.Epoch >= pending })
	switch {
	case isDrained:
		dates := configuration.ComputeDrainDates(configuration.GetPrimary(), pending-1, reports.GetLatestDate)
		return control.ActivateEpoch{Epoch: pending, IsDrained: true, DrainDates: dates}
	case areShardsSealed:
		// The primary works, so the fault is with the standby or the link.
		return control.AbortSwitchover{Epoch: pending}
	}
	return control.ActivateEpoch{Epoch: pending}
}
