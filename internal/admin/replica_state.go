package admin

import (
	"context"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// readReplica serves operator.MethodReadReplica.
func (s *Server) readReplica(_ context.Context, _ topology.NodeID, id topology.ShardID) (control.ReplicaState, error) {
	group := s.options.Host.GetGroup(multiraft.GroupID(id))
	if group == nil || group.GetID().IsControl() {
		return control.ReplicaState{}, nil
	}
	replica := group.GetStateMachine().(*shard.Shard)
	status, err := replica.GetStatus()
	state := control.ReplicaState{Shipped: status.Shipped, CopyCount: replica.CountRetainedCopies()}
	state.HoldPosition.Epoch, state.HoldPosition.Sequence, state.HoldPosition.HasEvicted = replica.FindLatestHold()
	return state, err
}

// countUnreadableHeld serves operator.MethodCountUnreadableHeld.
func (s *Server) countUnreadableHeld(ctx context.Context, _ topology.NodeID, id topology.ShardID) (int64, error) {
	group := s.options.Host.GetGroup(multiraft.GroupID(id))
	if group == nil || group.GetID().IsControl() {
		return 0, nil
	}
	return s.options.Fragments.CountUnreadableHeld(ctx, group.GetStateMachine().(*shard.Shard))
}

// countUnreadableCopies serves operator.MethodCountUnreadableCopies.
func (s *Server) countUnreadableCopies(ctx context.Context, _ topology.NodeID, id topology.ShardID) (int64, error) {
	group := s.options.Host.GetGroup(multiraft.GroupID(id))
	if group == nil || group.GetID().IsControl() {
		return 0, nil
	}
	return s.options.Fragments.CountUnreadableRetained(ctx, group.GetStateMachine().(*shard.Shard))
}
