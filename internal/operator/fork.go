package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// ErrNoConfigurationSpace is the refusal to start a control group whose initial voters cannot all store its Configuration.
var ErrNoConfigurationSpace = errors.New("the data disk has no space for the control configuration")

// forkBase is the state from which a new control group starts.
type forkBase struct {
	configuration *control.Configuration
	source        topology.NodeID // Has the catalog of configuration. Zero selects the node that sent it to the Operator.
	generation    uint32          // The latest that any node has learned of.
	watermarks    control.NodeWatermarks
	// watermarkNodes are the nodes that supplied watermarks.
	watermarkNodes []topology.NodeID
	// currentNodes is the result of listCurrentNodes for the nodes that were asked for their state.
	currentNodes []topology.NodeID
	backlogs     *control.Backlogs // The latest that any node has of the newest generation, or nil.
	// candidates are the nodes that can vote from the start, because they have no state to merge first.
	candidates []topology.Node
	// fullNodes have no space for a Configuration. A new group cannot start while one of its initial voters has none.
	fullNodes []topology.NodeID
	// possibleMembers are configured nodes that the replaced control group may have added, and given later watermarks.
	possibleMembers []topology.NodeID
}

// findForkBase chooses the newest known Configuration, unless one of nodes has yet to merge its own
// into that. It then chooses the unmerged one, because the replicas of that node follow it.
func (o *Operator) findForkBase(ctx context.Context, nodes []topology.NodeID) (forkBase, error) {
	o.Exchange(ctx, nodes, nil)
	newest := o.GetConfiguration()
	base, states := forkBase{configuration: newest, generation: newest.GetGeneration()}, map[topology.NodeID]*control.Configuration{}
	for _, node := range nodes {
		state, err := o.GetForkState(ctx, node)
		if err != nil && newest.ClusterVersion < release.VersionKeyUnits {
			continue // The node may run a release without the method.
		} else if err != nil {
			return forkBase{}, fmt.Errorf("read the control state of node %s: %w; nothing was changed", node, err)
		}
		states[node] = state.Configuration
		if state.LacksSpace {
			base.fullNodes = append(base.fullNodes, node)
		}
		base.addWatermarks(node, state.Watermarks)
		base.generation = max(base.generation, state.Generation)
		isCurrent := state.Configuration.GetGeneration() == newest.GetGeneration()
		if isCurrent && state.Backlogs.Sequence > cmp.Or(base.backlogs, new(control.Backlogs)).Sequence {
			base.backlogs = &state.Backlogs
		}
		if !newest.IncludesState(state.Configuration) && (base.source == 0 || state.Configuration.Revision > base.configuration.Revision) {
			base.configuration, base.source = state.Configuration, node
		}
	}
	base.candidates = slices.DeleteFunc(slices.Clone(base.configuration.Nodes), func(node topology.Node) bool {
		state := states[node.ID]
		return !slices.Contains(nodes, node.ID) || slices.Contains(base.configuration.Leaving, node.ID) || (state != nil && !base.configuration.IncludesState(state))
	})
	base.currentNodes = o.listCurrentNodes(ctx, nodes)
	return base, nil
}

func (b *forkBase) addWatermarks(source topology.NodeID, watermarks control.NodeWatermarks) {
	if len(watermarks) > 0 {
		b.watermarks, b.watermarkNodes = b.watermarks.MergeWatermarks(watermarks), append(b.watermarkNodes, source)
	}
}

// listVoterCandidates returns the candidates that are not in fullNodes. If there is none, it returns all, which startControlGroup refuses.
func (b forkBase) listVoterCandidates() []topology.Node {
	writable := slices.DeleteFunc(slices.Clone(b.candidates), func(node topology.Node) bool { return slices.Contains(b.fullNodes, node.ID) })
	if len(writable) == 0 {
		return b.candidates
	}
	return writable
}

// startControlGroup offers first, which was forked from base, to nodes.
func (o *Operator) startControlGroup(ctx context.Context, base forkBase, first *control.Configuration, nodes []topology.NodeID) error {
	if full := slices.DeleteFunc(slices.Clone(base.fullNodes), func(node topology.NodeID) bool { return !slices.Contains(first.InitialVoters, node) }); len(full) > 0 {
		return fmt.Errorf("%w on nodes %v; free some and repeat the command; nothing was changed", ErrNoConfigurationSpace, full)
	}
	if len(control.SubtractNodes(nodes, base.currentNodes)) > 0 {
		first.RequestCompleteCopy()
	}
	// A restarted voter may have watermarks that are as old as the standby's disks.
	hasCurrentWatermarks := slices.ContainsFunc(base.watermarkNodes, func(node topology.NodeID) bool { return slices.Contains(base.currentNodes, node) })
	// The base of a repeated command has the watermarks of the interrupted one in SeedWatermarks, and its request.
	if !hasCurrentWatermarks && !base.configuration.SkipsEpochs {
		first.RequestStandbyReconciliation()
	}
	first.SeedWatermarks = first.SeedWatermarks.MergeWatermarks(base.watermarks)
	first.AddStandbyWatermarks(len(base.watermarks) == 0 && len(base.configuration.SeedWatermarks) == 0)
	first.UpdateAwaitedNodes(nodes, base.possibleMembers...)
	if err := o.AdoptFork(base.source, first); err != nil {
		return err
	}
	o.Exchange(ctx, nodes, first)
	return nil
}

// listCurrentNodes returns those of nodes that answer and have reached a control group since their start. Any other may have old disks.
// The watermarks of a cluster that was restored from a backup are as old as its logs, so they prove nothing.
func (o *Operator) listCurrentNodes(ctx context.Context, nodes []topology.NodeID) []topology.NodeID {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return controlrpc.CallNodes(nodes, func(node topology.NodeID) error {
		inventory, err := o.GetInventory(ctx, node)
		if inventory.LacksWatermarks {
			return control.ErrUnavailable
		}
		return err
	})
}
