package controlrpc

import (
	"cmp"
	"context"
	"maps"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// replayTimeout bounds the wait for a control replica, which may be too damaged to apply its log.
const replayTimeout = 30 * time.Second

// ForkState is what a node can contribute to the first state of a new control group.
type ForkState struct {
	Configuration *control.Configuration `json:"configuration"`
	// Generation is the latest that the node has learned of. It may not have joined that group.
	Generation uint32                 `json:"generation"`
	Watermarks control.NodeWatermarks `json:"marks,omitempty"`
	Backlogs   control.Backlogs       `json:"backlogs,omitzero"`
	// LacksSpace means that the node cannot store the first Configuration of a new group.
	LacksSpace bool `json:"lacks_space,omitempty"`
}

// GetForkState returns the ForkState of node.
func (r *Remote) GetForkState(ctx context.Context, node topology.NodeID) (ForkState, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return transport.CallJSON[ForkState](ctx, r.transport, node, transport.LaneControl, methodGetForkState, struct{}{})
}

// AdoptFork is Adopt for the first Configuration of a new control group, whose catalog source has.
func (r *Remote) AdoptFork(source topology.NodeID, configuration *control.Configuration) error {
	return r.adoptConfiguration(cmp.Or(source, r.getCatalogSource()), configuration)
}

func (c *Client) handleGetForkState(context.Context, topology.NodeID, struct{}) (ForkState, error) {
	known := c.GetConfiguration()
	state := ForkState{Configuration: known, Generation: c.getLatestGeneration(), Watermarks: c.getStoredWatermarks()}
	state.Backlogs = control.GetBacklogs(c.replicas.GetGroup(known.GetControlGroup()))
	state.LacksSpace = c.lacksSpaceForFork(known)
	return state, nil
}

// getStoredWatermarks returns the watermarks in the node's replica of its control group, if it has one.
func (c *Client) getStoredWatermarks() control.NodeWatermarks {
	group := c.replicas.GetGroup(c.GetConfiguration().GetControlGroup())
	if group == nil {
		return nil
	}
	// A starting node can learn of a forced failover before its replica has applied its own log.
	ctx, cancel := context.WithTimeout(context.Background(), replayTimeout)
	defer cancel()
	if err := group.WaitForReplay(ctx); err != nil {
		c.options.Logger.Warn("control replica has not applied its log; its watermarks may be old", "error", err)
	}
	return control.GetState(group).Watermarks
}

// getInheritableWatermarks returns the stored watermarks that the group of next needs, or nil.
// It omits those of the forced cluster, whose logs are the authority whatever they lack.
func (c *Client) getInheritableWatermarks(next *control.Configuration) *control.NodeWatermarks {
	watermarks := maps.Clone(c.getStoredWatermarks())
	maps.DeleteFunc(watermarks, func(node topology.NodeID, _ multiraft.Watermarks) bool {
		return node.GetSite() == next.GetForcedCluster()
	})
	if len(watermarks) == 0 {
		return nil
	}
	return &watermarks
}

// inheritWatermarks keeps the watermarks of the replica that the adoption of next destroys, for the following renewals.
func (c *Client) inheritWatermarks(next *control.Configuration) {
	if next.GetGeneration() == c.GetConfiguration().GetGeneration() {
		return
	}
	if watermarks := c.getInheritableWatermarks(next); watermarks != nil {
		c.inheritedWatermarks.Store(watermarks)
	}
}

// transferWatermarks commits the stored watermarks in the group of remote, and returns a Configuration that no longer awaits this node.
func (c *Client) transferWatermarks(ctx context.Context, remote *Remote) (*control.Configuration, error) {
	successor := remote.GetConfiguration()
	if _, err := remote.readFromLeader(ctx, readRequest{InheritedWatermarks: c.getInheritableWatermarks(successor)}); err != nil {
		return nil, err
	}
	return remote.Submit(ctx, control.RecordWatermarkTransfer{Node: c.self, Generation: successor.GetGeneration()})
}
