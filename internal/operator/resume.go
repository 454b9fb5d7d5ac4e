package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// ResumeShards lets the shards that wait for a replica on lost elect a leader among their other replicas, and returns those that have.
// The caller vouches that the running nodes of that cluster are on the disks with which they stopped. No write is then lost.
func (o *Operator) ResumeShards(ctx context.Context, lost topology.NodeID) ([]topology.ShardID, error) {
	configuration, err := o.Refresh(ctx)
	site := lost.GetSite()
	switch {
	case err != nil:
		return nil, err
	case configuration.ClusterVersion < release.VersionSettledKeys:
		return nil, fmt.Errorf("the cluster version is %d, expected at least %d; start %s or use shard restore", configuration.ClusterVersion, release.VersionSettledKeys, lost)
	case site == topology.Witness || !configuration.IsMember(lost):
		return nil, fmt.Errorf("node %s is not a member of a cluster", lost)
	}
	configuration, inventory, err := o.pollInventory(ctx, site)
	if err != nil {
		return nil, err
	}
	if _, isRunning := inventory[lost]; isRunning {
		return nil, fmt.Errorf("node %s is running; nothing was changed", lost)
	}
	waiting := inventory.listShardsWithoutLeader(configuration, lost)
	if len(waiting) == 0 {
		return nil, nil
	}
	for _, node := range slices.Sorted(maps.Keys(inventory)) {
		attempt, cancel := context.WithTimeout(ctx, probeTimeout)
		err := o.ConfirmWithoutVoter(attempt, node, lost)
		if cancel(); err != nil {
			return nil, fmt.Errorf("node %s: %w; run the command again", node, err)
		}
	}
	remaining := waiting
	for deadline := time.Now().Add(bootTimeout); len(remaining) > 0 && time.Now().Before(deadline); {
		if configuration, inventory, err = o.pollInventory(ctx, site); err != nil {
			return nil, err
		}
		remaining = inventory.listShardsWithoutLeader(configuration, lost)
	}
	resumed := slices.DeleteFunc(slices.Clone(waiting), func(shard topology.ShardID) bool { return slices.Contains(remaining, shard) })
	if len(remaining) > 0 {
		return resumed, fmt.Errorf("shards %v have no leader, because another of their replicas is down, old, empty or damaged; "+
			`start their nodes on their disks, or run "epochstore shard restore %s --all"`, remaining, site)
	}
	return resumed, nil
}

// listShardsWithoutLeader returns the shards that may have a replica on node and have no leader in s.
func (s clusterInventory) listShardsWithoutLeader(c *control.Configuration, node topology.NodeID) []topology.ShardID {
	cluster := c.Clusters[node.GetSite()]
	return slices.DeleteFunc(listShards(c.ShardCount), func(shard topology.ShardID) bool {
		return !slices.Contains(cluster.ListPossibleReplicas(shard), node) || s.hasLeader(cluster, shard)
	})
}
