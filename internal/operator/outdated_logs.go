package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// Without a control quorum, replicas elect leaders before they have checked their
// watermarks. So a leader does not show that a cluster to be forced has its data.

// ErrOutdatedLogs is the refusal of ForceFailover to promote a cluster in which every shard has lost committed entries.
var ErrOutdatedLogs = errors.New("the running nodes have only old or empty disks")

// addWitnessEvidence adds the running witnesses to the watermarks and the currentNodes of base. It omits those
// of another generation than base, because a forced failover may have given up their entries.
func (o *Operator) addWitnessEvidence(ctx context.Context, base *forkBase) {
	for _, witness := range o.Exchange(ctx, base.configuration.ListNodeIDs(topology.Witness), nil) {
		state, err := o.GetForkState(ctx, witness)
		if err != nil || state.Configuration.GetGeneration() != base.configuration.GetGeneration() {
			continue
		}
		base.addWatermarks(witness, state.Watermarks)
		base.currentNodes = append(base.currentNodes, o.listCurrentNodes(ctx, []topology.NodeID{witness})...)
	}
}

// checkLogs returns ErrOutdatedLogs unless, for some shard of cluster, one of nodes has a log that reaches the watermarks of base.
func (o *Operator) checkLogs(ctx context.Context, base forkBase, cluster topology.Site, nodes []topology.NodeID) error {
	c := base.configuration
	required := multiraft.Watermarks{}
	for _, node := range c.ListNodeIDs(cluster) {
		required.Merge(base.watermarks[node])
		required.Merge(c.SeedWatermarks[node])
	}
	for shard := 0; shard < c.ShardCount && c.HasServed; shard++ { // The watermarks may have been lost with the logs.
		required.Merge(multiraft.Watermarks{multiraft.GroupID(shard): multiraft.GetLowestWatermark()})
	}
	for _, node := range nodes {
		attempt, cancel := context.WithTimeout(ctx, bootTimeout)
		inventory, err := o.GetInventory(attempt, node)
		if cancel(); err != nil && c.ClusterVersion < release.VersionKeyUnits {
			return nil // The node may run a release without the method.
		} else if err != nil {
			return fmt.Errorf("read the replicas of node %s: %w; nothing was changed", node, err)
		}
		if slices.ContainsFunc(listShards(c.ShardCount), func(shard topology.ShardID) bool {
			return inventory.ReachesWatermark(multiraft.GroupID(shard), required[multiraft.GroupID(shard)])
		}) {
			return nil
		}
	}
	return fmt.Errorf("%w, so cluster %s can serve none of its %d shards; start either cluster on its current disks; nothing was changed", ErrOutdatedLogs, cluster, c.ShardCount)
}
