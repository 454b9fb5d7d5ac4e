package node

import (
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/control/operator"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	compactionPollInterval = 100 * time.Millisecond
	// shippingTimeout bounds the wait for earlier deletes to reach the other cluster.
	shippingTimeout = 5 * time.Second
)

func (n *Node) serveCompaction() {
	transport.HandleJSON(n.transport, operator.MethodCompactShard, transport.AccessOperator, n.handleCompactShard)
	transport.HandleJSON(n.transport, operator.MethodCompactNode, transport.AccessOperator, n.handleCompactNode)
}

func (n *Node) handleCompactShard(ctx context.Context, _ topology.NodeID, id topology.ShardID) (*operator.ShardCompaction, error) {
	ctx, group := scheduler.WithClass(ctx, scheduler.ClassMaintenance), n.host.GetGroup(multiraft.GroupID(id))
	err := n.maintenance.Load().CollectNow(ctx, id)
	if err == nil {
		err = n.packing.CompactShard(ctx, id)
	}
	if group == nil || errors.Is(err, multiraft.ErrNotLeader) || errors.Is(err, multiraft.ErrOutcomeUnknown) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	replica := group.GetStateMachine().(*shard.Shard)
	totals, err := replica.GetPackTotals()
	return &operator.ShardCompaction{PackCount: totals.PackCount, BodyBytes: totals.BodyBytes, LiveBytes: totals.LiveBytes, IsShipped: waitUntilOffered(ctx, replica)}, err
}

// waitUntilOffered reports whether every present change of replica is offered to the other cluster within shippingTimeout.
func waitUntilOffered(ctx context.Context, replica *shard.Shard) bool {
	ctx, cancel := context.WithTimeout(ctx, shippingTimeout)
	defer cancel()
	head, _, tail := replica.GetDirtyRange()
	for head < tail && wait.Sleep(ctx, compactionPollInterval) == nil {
		head, _, _ = replica.GetDirtyRange()
	}
	return head >= tail
}

// handleCompactNode removes what the node's files still hold of dead bodies and their keys.
func (n *Node) handleCompactNode(ctx context.Context, _ topology.NodeID, _ struct{}) (none struct{}, err error) {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	for segment := n.log.Rotate(); n.store.GetRetentionFloor() < segment; {
		n.host.RequestCheckpoint()
		if err := wait.Sleep(ctx, compactionPollInterval); err != nil {
			return none, err
		}
	}
	return none, errors.Join(n.fragments.CollectNow(ctx), n.store.CompactLog(ctx), n.store.CompactIndex(ctx))
}
