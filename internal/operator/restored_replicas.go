package operator

import (
	"context"
	"fmt"
	"sync"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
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

// countShardsAwaitingPromotion returns the number of shards of cluster in which the reachable replicas with multiraft.Status.AwaitsPromotion are a quorum.
func (o *Operator) countShardsAwaitingPromotion(ctx context.Context, cluster topology.Site) int {
	c := o.GetConfiguration()
	if c.ClusterVersion < release.VersionRecoveryRules {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var lock sync.Mutex
	counts := restoredReplicas{}
	controlrpc.CallNodes(c.ListNodeIDs(cluster), func(node topology.NodeID) error {
		inventory, err := o.GetInventory(ctx, node)
		lock.Lock()
		defer lock.Unlock()
		for group, status := range inventory.Statuses {
			if status.AwaitsPromotion {
				counts[group]++
			}
		}
		return err
	})
	return len(counts.listRestoredQuorums())
}

// checkNoShardAwaitsPromotion returns an error if cluster has shards that only a new control group would promote.
func (o *Operator) checkNoShardAwaitsPromotion(ctx context.Context, cluster topology.Site) error {
	if shardCount := o.countShardsAwaitingPromotion(ctx, cluster); shardCount > 0 {
		return fmt.Errorf(`%d shards of cluster %s are stale on restored disks, and the control group has a leader; run "epochstore shard restore", or stop the witness and cluster %s and repeat this command`, shardCount, cluster, cluster.GetPeer())
	}
	return nil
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
