package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/maintenance/erasure"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	compactionPollInterval = 100 * time.Millisecond
	// shippingTimeout bounds the wait for earlier deletes to reach the other cluster, and for their tombstones' collection.
	shippingTimeout = 20 * time.Second
	// catchUpTimeout bounds the wait for a node's replicas to apply the compaction of their shards.
	catchUpTimeout = time.Minute
)

func (n *Node) startErasure() error {
	n.erasure = erasure.Start(erasure.Options{
		Host:            n.host,
		Log:             n.log,
		Store:           n.store,
		GetDeadline:     func() time.Duration { return n.control.GetConfiguration().Settings.GetErasureDeadline() },
		CheckQuarantine: n.checkQuarantineIsEmpty,
		Now:             n.options.Now,
		Logger:          n.options.Logger,
	})
	n.stopLater(n.erasure.Close)
	action := transport.Action[map[topology.ShardID]uint64]{Name: "compact_node", Role: pki.RoleManage, IsRepetitive: true}
	transport.HandleAction(n.transport, operator.MethodCompactNode, action, n.handleCompactNode)
	return nil
}

func (n *Node) handleCompactShard(ctx context.Context, _ topology.NodeID, id topology.ShardID) (*operator.ShardCompaction, error) {
	ctx, group := scheduler.WithClass(ctx, scheduler.ClassMaintenance), n.host.GetGroup(multiraft.GroupID(id))
	if group == nil || !group.GetStatus().IsLeader {
		return nil, nil
	}
	replica, isShipped := group.GetStateMachine().(*shard.Shard), false
	if _, err := n.control.Refresh(ctx); err != nil { // The collection must know every deleted bucket.
		return nil, err
	}
	err := n.maintenance.Load().CollectNow(ctx, id)
	if err == nil {
		isShipped, err = n.waitUntilShipped(ctx, replica)
	}
	if err == nil {
		err = n.packing.CompactShard(ctx, id)
	}
	if errors.Is(err, multiraft.ErrNotLeader) || errors.Is(err, multiraft.ErrOutcomeUnknown) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	totals, err := replica.GetPackTotals()
	return &operator.ShardCompaction{
		PackCount: totals.PackCount, BodyBytes: totals.BodyBytes, LiveBytes: totals.LiveBytes,
		IsShipped: isShipped, ErasureNumber: replica.GetErasure().Number,
	}, err
}

// waitUntilShipped waits until every present change of replica is offered to the other cluster and every present
// tombstone is collected. It reports false after shippingTimeout in which no such tombstone was collected.
// The wait for a tombstone's date, of up to object.MaxDateLead, does not count.
func (n *Node) waitUntilShipped(ctx context.Context, replica *shard.Shard) (bool, error) {
	_, _, dirtyTail := replica.GetDirtyRange()
	collectedBelow, tombstoneTail := replica.GetTombstoneRange()
	for progressAt := time.Now(); ; {
		if head, _ := replica.GetTombstoneRange(); collectedBelow < min(head, tombstoneTail) {
			collectedBelow, progressAt = head, time.Now()
		}
		if head, _, _ := replica.GetDirtyRange(); head >= dirtyTail {
			if collectedBelow >= tombstoneTail {
				return true, nil
			}
			if isAwaitingClock, err := replica.IsCollectionAwaitingClock(n.options.Now().UnixMilli()); err != nil {
				return false, err
			} else if isAwaitingClock {
				progressAt = time.Now()
			}
		}
		if err := wait.Sleep(ctx, compactionPollInterval); err != nil || time.Since(progressAt) > shippingTimeout {
			return false, err
		}
	}
}

func (n *Node) handleCompactNode(ctx context.Context, _ topology.NodeID, erasureNumbers map[topology.ShardID]uint64) (none struct{}, err error) {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	err = errors.Join(n.waitUntilErasuresApplied(ctx, erasureNumbers), n.erasure.EraseNow(ctx))
	if n.fragments != nil {
		err = errors.Join(err, n.fragments.CollectNow(ctx))
	}
	return none, err
}

func (n *Node) waitUntilErasuresApplied(ctx context.Context, erasureNumbers map[topology.ShardID]uint64) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for id, number := range erasureNumbers {
		isBehind := func() bool {
			group := n.host.GetGroup(multiraft.GroupID(id))
			return group != nil && group.GetStateMachine().(*shard.Shard).GetErasure().Number < number
		}
		for isBehind() {
			if err := wait.Sleep(ctx, compactionPollInterval); err != nil {
				return fmt.Errorf("the replica of shard %d has not caught up: %w", id, err)
			}
		}
	}
	return nil
}
