package operator

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
)

// MethodReadReplica takes a shard ID and returns the node's control.ReplicaState, also without a quorum. Package admin serves it.
const MethodReadReplica transport.Method = 540

// MethodCountUnreadableCopies takes a shard ID and returns the number of retained copies of the node's replica whose packs are unreadable.
const MethodCountUnreadableCopies transport.Method = 990

// MethodCountUnreadableHeld is MethodCountUnreadableCopies for held copies.
const MethodCountUnreadableHeld transport.Method = 1030

func (o *Operator) fetchSeedState(ctx context.Context, plan control.RestorePlan) (*control.ReplicaState, error) {
	ctx, cancel := context.WithTimeout(ctx, bootTimeout)
	defer cancel()
	state, err := transport.CallJSON[control.ReplicaState](ctx, o.transport, plan.Seed.Node, transport.LaneControl, MethodReadReplica, plan.Shard)
	if err != nil {
		return nil, fmt.Errorf("read the replica of shard %d on node %s: %w", plan.Shard, plan.Seed.Node, err)
	}
	if len(o.GetConfiguration().ListSettledSince(plan.Seed.Node.GetSite(), state.Shipped)) > 0 {
		state.CopyCount = 0 // Its copies may have expired since, and must not count for those of the drains that it missed.
	}
	if o.GetConfiguration().ClusterVersion < release.VersionRecoveryRules {
		state.HoldPosition = control.HoldPosition{}
	}
	return &state, nil
}

// subtractUnreadableCopies removes from the SeedState of plan the retained copies whose packs are unreadable.
// An old replica may point at packs that have been rewritten since, and the other cluster never had those bodies.
func (o *Operator) subtractUnreadableCopies(ctx context.Context, c *control.Configuration, plan control.RestorePlan) error {
	seed := plan.Seed.Node
	if c.ClusterVersion < release.VersionRecoveryRules || plan.SeedState.CopyCount == 0 || c.Clusters[seed.GetSite()].CopyCounts[plan.Shard] == 0 {
		return nil
	}
	copyCount, err := transport.CallJSON[int64](ctx, o.transport, seed, transport.LaneControl, MethodCountUnreadableCopies, plan.Shard)
	if err != nil {
		return fmt.Errorf("read the retained copies of shard %d on node %s: %w", plan.Shard, seed, err)
	}
	plan.SeedState.CopyCount = max(0, plan.SeedState.CopyCount-copyCount)
	return nil
}

// clearUnreadableHolds makes the SeedState of plan count as having no held copies if the pack of any is unreadable.
// The restore deletes such a copy unless the other cluster has its body.
func (o *Operator) clearUnreadableHolds(ctx context.Context, plan control.RestorePlan) error {
	if plan.SeedState == nil || plan.SeedState.HoldPosition == (control.HoldPosition{}) {
		return nil
	}
	copyCount, err := transport.CallJSON[int64](ctx, o.transport, plan.Seed.Node, transport.LaneControl, MethodCountUnreadableHeld, plan.Shard)
	if err != nil {
		return fmt.Errorf("read the held copies of shard %d on node %s: %w", plan.Shard, plan.Seed.Node, err)
	}
	if copyCount > 0 {
		plan.SeedState.HoldPosition = control.HoldPosition{}
	}
	return nil
}
