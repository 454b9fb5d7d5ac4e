package operator

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// restoredReplicas counts, for each Raft group that has any, the replicas with multiraft.Status.IsRestored.
type restoredReplicas map[multiraft.GroupID]int

func (o *Operator) countRestoredReplicas(ctx context.Context, c *control.Configuration, nodes []topology.NodeID) (restoredReplicas, error) {
	counts := restoredReplicas{}
	if c.ClusterVersion < release.VersionSettledKeys {
		return counts, nil
	}
	for _, node := range nodes {
		attempt, cancel := context.WithTimeout(ctx, bootTimeout)
		inventory, err := o.GetInventory(attempt, node)
		if cancel(); err != nil {
			return nil, fmt.Errorf("read the replicas of node %s: %w; nothing was changed", node, err)
		}
		for group, status := range inventory.Statuses {
			if status.IsRestored {
				counts[group]++
			}
		}
	}
	return counts, nil
}

// listRestoredQuorums returns the shards in which the restored replicas are a quorum.
func (r restoredReplicas) listRestoredQuorums() (shards []topology.ShardID) {
	for group, count := range r {
		if !group.IsControl() && count > placement.ReplicaCount/2 {
			shards = append(shards, topology.ShardID(group))
		}
	}
	return shards
}

// skipUnknownGenerations returns generation, raised by control.RestoredGenerationGap if any replica is restored.
func (r restoredReplicas) skipUnknownGenerations(generation uint32) uint32 {
	if len(r) == 0 {
		return generation
	}
	return generation + control.RestoredGenerationGap
}
