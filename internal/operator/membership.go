package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// ChangeNodes adds running nodes and starts to remove others. The coordinator
// then moves replicas and votes, for which WaitUntilSettled waits.
func (o *Operator) ChangeNodes(ctx context.Context, added []topology.Node, removed []topology.NodeID) error {
	if index := slices.IndexFunc(added, func(node topology.Node) bool { return slices.Contains(removed, node.ID) }); index >= 0 {
		return fmt.Errorf("%w: node %s cannot replace itself", control.ErrInvalid, added[index].ID)
	}
	configuration, err := o.Refresh(ctx)
	if err != nil {
		return err
	}
	if err := CheckStaying(configuration, added); err != nil {
		return err
	}
	if err := o.checkRunning(ctx, added); err != nil {
		return err
	}
	if configuration, err = o.submitIdempotent(ctx, control.ChangeNodes{Add: added, Remove: removed}); err != nil {
		return err
	}
	return CheckStaying(configuration, added)
}

// CancelRemovals returns leaving nodes to service, and lists their disks that are retired.
func (o *Operator) CancelRemovals(ctx context.Context, nodes []topology.NodeID) ([]control.Disk, error) {
	configuration, err := o.submitIdempotent(ctx, control.CancelRemovals{Nodes: nodes})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(configuration.Disks), func(disk control.Disk) bool {
		return disk.State != control.DiskRetired || !slices.Contains(nodes, disk.ID.GetNode())
	}), nil
}

// CheckStaying returns ErrConflict if one of nodes is leaving or retired in configuration.
func CheckStaying(configuration *control.Configuration, nodes []topology.Node) error {
	for _, node := range nodes {
		if slices.Contains(configuration.Leaving, node.ID) || configuration.IsRetired(node.ID) {
			return fmt.Errorf(`%w: node %s is leaving or retired; keep a leaving node with "epochstore node cancel-removal %[2]s", or create a successor with "epochstore node create --succeed %[2]s"`, control.ErrConflict, node.ID)
		}
	}
	return nil
}

// CheckRemoved returns ErrConflict if one of removed is a member of configuration, in which no node is leaving.
func CheckRemoved(configuration *control.Configuration, removed []topology.NodeID) error {
	if index := slices.IndexFunc(removed, configuration.IsMember); index >= 0 {
		return fmt.Errorf("%w: an operator or a merge cancelled the removal of node %s; the merge after a forced failover does so if its failure domain is needed, so add a node first", control.ErrConflict, removed[index])
	}
	return nil
}

// checkRunning waits until each of nodes answers at its address, which catches
// a mistyped one before it becomes a member.
func (o *Operator) checkRunning(ctx context.Context, nodes []topology.Node) error {
	ctx, cancel := context.WithTimeout(ctx, bootTimeout)
	defer cancel()
	o.transport.SetNodes(slices.Concat(o.GetConfiguration().Nodes, nodes))
	for _, node := range nodes {
		for {
			_, err := o.GetReport(ctx, node.ID, 0)
			if err == nil {
				break
			}
			if wait.Sleep(ctx, pollInterval) != nil {
				return fmt.Errorf("node %s does not answer at %s; start it first: %w", node.ID, node.PeerAddress, err)
			}
		}
	}
	return nil
}

// WaitUntilSettled returns when every leaving node is retired, no replica or
// vote is moving, and the load on the running nodes is even.
func (o *Operator) WaitUntilSettled(ctx context.Context) (*control.Configuration, error) {
	return o.WaitUntil(ctx, func(c *control.Configuration) bool {
		if len(c.Leaving) > 0 || len(c.DepartingVoters) > 0 {
			return false
		}
		if witnesses := c.ListNodeIDs(topology.Witness); !slices.Contains(c.Voters, witnesses[0]) && len(o.Exchange(ctx, witnesses, nil)) > 0 {
			return false
		}
		for site, cluster := range c.Clusters {
			if len(cluster.Departing) > 0 {
				return false
			}
			// The coordinator postpones balancing while a node is down.
			nodes := c.ListNodes(site)
			if _, isUneven := placement.PlanBalance(cluster.Placement, nodes, cluster.Health.NodesWithoutSpace...); isUneven && len(o.Exchange(ctx, c.ListNodeIDs(site), nil)) == len(nodes) {
				return false
			}
		}
		return true
	})
}

// Rebuild replaces the lost cluster with running, empty nodes and starts the
// copy from the primary. writeOff permits the loss of kinds, or without any, of the one kind that applies.
func (o *Operator) Rebuild(ctx context.Context, cluster topology.Site, nodes []topology.Node, writeOff bool, kinds ...LossKind) error {
	return o.startRebuild(ctx, cluster, nodes, writeOffScope{writeOff, kinds}, nil)
}

// WaitUntilRebuilt returns when cluster has a complete copy, and the control group no longer counts the votes of retired nodes.
func (o *Operator) WaitUntilRebuilt(ctx context.Context, cluster topology.Site) (*control.Configuration, error) {
	return o.WaitUntil(ctx, func(c *control.Configuration) bool {
		return !c.Clusters[cluster].Rebuilding && !slices.ContainsFunc(c.ListPossibleVoters(), c.IsRetired)
	})
}

// startRebuild reads every body of the primary, unless source has the result of that read.
func (o *Operator) startRebuild(ctx context.Context, cluster topology.Site, nodes []topology.Node, writeOff writeOffScope, source *sourceState) error {
	if err := o.checkRunning(ctx, nodes); err != nil {
		return err
	}
	configuration, err := o.Refresh(ctx)
	if err != nil {
		return err
	}
	incarnation := configuration.Clusters[cluster].Incarnation
	if index := slices.IndexFunc(nodes, func(node topology.Node) bool { return node.ID.GetSite() != cluster }); index >= 0 {
		return fmt.Errorf("%w: node %s does not belong to cluster %s", control.ErrInvalid, nodes[index].ID, cluster)
	}
	if incarnation > 1 && !slices.ContainsFunc(nodes, func(node topology.Node) bool { return !configuration.IsMember(node.ID) }) {
		if configuration.Clusters[cluster].Rebuilding || o.countLedShards(ctx, cluster, bootTimeout) == configuration.ShardCount {
			if writeOff.permitsKind(LossOfBodies) {
				return o.writeOffLaterDamage(ctx, cluster, nil)
			}
			return nil // An earlier run has started or completed this rebuild.
		}
		return fmt.Errorf(`the nodes are already members of cluster %s, which does not serve all of its shards; rebuild it on new nodes, or run "epochstore shard restore %[1]s --all"`, cluster)
	}
	if o.countLedShards(ctx, cluster, probeTimeout) == configuration.ShardCount {
		return fmt.Errorf("cluster %s serves all of its shards, so it needs no rebuild; use node replace", cluster)
	}
	start, isSourceRead := time.Now(), source != nil
	if source, err = o.inspectSource(ctx, cluster, listShards(configuration.ShardCount), source); err != nil {
		return err
	}
	command, bodyLoss := control.RebuildCluster{Cluster: cluster, Incarnation: incarnation, Nodes: nodes}, source.getBodyLoss(cluster)
	configuration = o.GetConfiguration()
	replicaLoss := cmp.Or(findReplicaLoss(configuration, command, cluster, bodyLoss), configuration.CheckUncountedCopies(cluster, object.Version{}, time.Now()))
	if err := writeOff.checkLosses(replicaLoss, bodyLoss); err != nil {
		return err
	}
	if !isSourceRead && time.Since(start) > probeTimeout { // The cluster may have returned meanwhile.
		return o.startRebuild(ctx, cluster, nodes, writeOff, source)
	}
	command.WriteOff = writeOff.narrowToSource(source).permitsKind(LossOfReplicas)
	if _, err = o.Submit(ctx, command); err != nil {
		return describeReplicaLoss(err)
	}
	return o.writeOffBodies(ctx, cluster, source.listIncompleteShards())
}
