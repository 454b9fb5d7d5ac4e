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
