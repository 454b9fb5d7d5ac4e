package operator

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/topology"
)

// ChangeNodes adds running nodes and starts to remove others. The coordinator
// then moves replicas and votes; IsSettled tells when it has finished.
func (o *Operator) ChangeNodes(ctx context.Context, added []topology.Node, removed []topology.NodeID) error {
	if err := o.checkRunning(ctx, added); err != nil {
		return err
	}
	_, err := o.submitIdempotent(ctx, control.ChangeNodes{Add: added, Remove: removed})
	return err
}

// checkRunning waits until each of nodes answers at its address, which catches
// a mistyped one before it becomes a member.
func (o *Operator) checkRunning(ctx context.Context, nodes []topology.Node) error {
	ctx, cancel := context.WithTimeout(ctx, bootTimeout)
	defer cancel()
	for _, node := range nodes {
		for {
			_, err := o.GetReport(ctx, node.ID, 0)
			if err == nil {
				break
			}
			if !control.Sleep(ctx, pollInterval) {
				return fmt.Errorf("node %s does not answer at %s; start it first: %w", node.ID, node.PeerAddress, err)
			}
		}
	}
	return nil
}

// IsSettled reports whether no node is leaving and no replica or vote is moving or due to move.
func IsSettled(c *control.Configuration) bool {
	for site, cluster := range c.Clusters {
		if _, isUneven := placement.PlanBalance(cluster.Placement, c.ListNodes(site)); isUneven || len(cluster.Departing) > 0 {
			return false
		}
	}
	return len(c.Leaving) == 0 && len(c.DepartingVoters) == 0 && slices.Equal(c.Voters, placement.ChooseVoters(c.Nodes, c.Voters, c.GetPrimary()))
}

// Rebuild replaces the lost cluster with running, empty nodes and starts the
// copy from the primary. writeOff permits the loss of its undrained epochs.
func (o *Operator) Rebuild(ctx context.Context, cluster topology.Site, nodes []topology.Node, writeOff bool) (*control.Configuration, error) {
	if err := o.checkRunning(ctx, nodes); err != nil {
		return nil, err
	}
	configuration, err := o.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	incarnation := configuration.Clusters[cluster].Incarnation
	if incarnation > 1 && !slices.ContainsFunc(nodes, func(node topology.Node) bool { return !configuration.IsMember(node.ID) }) {
		return configuration, nil // An earlier run has started this rebuild.
	}
	if o.countLedShards(ctx, cluster, probeTimeout) == configuration.ShardCount {
		return nil, fmt.Errorf("cluster %s serves all of its shards, so it needs no rebuild; use node replace", cluster)
	}
	return o.Submit(ctx, control.RebuildCluster{Cluster: cluster, Incarnation: incarnation, Nodes: nodes, WriteOff: writeOff})
}
