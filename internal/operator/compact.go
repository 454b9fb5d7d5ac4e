package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// MethodCompactShard packs and reclaims a shard. It returns a *ShardCompaction, which is nil unless the node leads the shard.
	MethodCompactShard transport.Method = 700 + iota
	// MethodCompactNode erases a node's files and deletes its orphaned fragments. It takes, by shard,
	// the ShardCompaction.ErasureNumber that the node's replicas must first apply.
	MethodCompactNode
)

const (
	leaderSearchRounds = 20
	leaderSearchDelay  = 500 * time.Millisecond
)

// ShardCompaction describes the packs of a shard after its compaction.
type ShardCompaction struct {
	PackCount, BodyBytes, LiveBytes int64
	IsShipped                       bool // Both clusters have its earlier changes, and their tombstones are collected.
	ErasureNumber                   uint64
}

// ClusterCompaction describes the packs of a cluster after its compaction. Sizes exclude parity.
type ClusterCompaction struct {
	Cluster   topology.Site `json:"cluster"`
	PackCount int64         `json:"pack_count"`
	BodyBytes int64         `json:"body_bytes"`
	LiveBytes int64         `json:"live_bytes"`
}

// Compact packs every body and frees the space of dead ones, on both clusters. It does all that
// it can despite a failure, and returns the clusters on which everything succeeded.
func (o *Operator) Compact(ctx context.Context) (results []ClusterCompaction, err error) {
	configuration, err := o.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	// The standby comes second, when it has the primary's deletes.
	for _, cluster := range []topology.Site{configuration.GetPrimary(), configuration.GetPrimary().GetPeer()} {
		result, erasureNumbers, shardError := o.compactShards(ctx, configuration, cluster)
		clusterError := errors.Join(shardError, o.compactNodes(ctx, configuration.ListNodes(cluster), erasureNumbers))
		if err = errors.Join(err, clusterError); clusterError == nil {
			results = append(results, result)
		}
	}
	return results, errors.Join(err, o.compactNodes(ctx, configuration.ListNodes(topology.Witness), nil))
}

func (o *Operator) compactShards(ctx context.Context, configuration *control.Configuration, cluster topology.Site) (total ClusterCompaction, erasureNumbers map[topology.ShardID]uint64, err error) {
	var mutex sync.Mutex
	total.Cluster, erasureNumbers = cluster, map[topology.ShardID]uint64{}
	err = runAll(configuration.ShardCount, func(index int) error {
		id := topology.ShardID(index)
		result, err := o.CompactShard(ctx, id, configuration.GetReplicas(cluster, id))
		if err == nil && !result.IsShipped {
			err = errors.New("a cluster has unshipped changes, so deleted objects or their names may remain")
		}
		if err != nil {
			return fmt.Errorf("shard %d of cluster %s: %w", id, cluster, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		erasureNumbers[id] = result.ErasureNumber
		total.PackCount += result.PackCount
		total.BodyBytes += result.BodyBytes
		total.LiveBytes += result.LiveBytes
		return nil
	})
	return total, erasureNumbers, err
}

// CompactShard asks each replica in turn until one has led the shard through a whole compaction.
func (o *Operator) CompactShard(ctx context.Context, id topology.ShardID, replicas []topology.NodeID) (*ShardCompaction, error) {
	for range leaderSearchRounds {
		for _, node := range replicas {
			result, err := transport.CallJSON[*ShardCompaction](ctx, o.transport, node, transport.LaneRequest, MethodCompactShard, id)
			if _, isRefusal := errors.AsType[*transport.Error](err); result != nil || (isRefusal && !errors.Is(err, transport.ErrNotSent)) {
				return result, err
			}
		}
		if err := wait.Sleep(ctx, leaderSearchDelay); err != nil {
			return nil, err
		}
	}
	return nil, errors.New("it has no reachable leader")
}

func (o *Operator) compactNodes(ctx context.Context, nodes []topology.Node, erasureNumbers map[topology.ShardID]uint64) error {
	return runAll(len(nodes), func(index int) error {
		if _, err := transport.CallJSON[struct{}](ctx, o.transport, nodes[index].ID, transport.LaneRequest, MethodCompactNode, erasureNumbers); err != nil {
			return fmt.Errorf("node %s: %w", nodes[index].ID, err)
		}
		return nil
	})
}

// runAll calls run concurrently for each index below count. It returns the first error, with the number of others.
func runAll(count int, run func(index int) error) error {
	failures, failureCount := make([]error, count), 0
	var calls sync.WaitGroup
	for index := range count {
		calls.Go(func() { failures[index] = run(index) })
	}
	calls.Wait()
	for _, failure := range failures {
		if failure != nil {
			failureCount++
		}
	}
	if failureCount > 1 {
		return fmt.Errorf("%w (and %d more failures)", cmp.Or(failures...), failureCount-1)
	}
	return cmp.Or(failures...)
}
