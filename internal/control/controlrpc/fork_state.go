package controlrpc

import (
	"cmp"
	"context"
	"maps"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// ForkState is what a node can contribute to the first state of a new control group.
type ForkState struct {
	Configuration *control.Configuration `json:"configuration"`
	// Generation is the latest that the node has learned of. It may not have joined that group.
	Generation uint32                 `json:"generation"`
	Watermarks control.NodeWatermarks `json:"marks,omitempty"`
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
	return ForkState{Configuration: known, Generation: cmp.Or(c.successor.Load(), known).GetGeneration(), Watermarks: c.getStoredWatermarks()}, nil
}

// getStoredWatermarks returns the watermarks in the node's replica of its control group, if it has one.
func (c *Client) getStoredWatermarks() control.NodeWatermarks {
	if group := c.replicas.GetGroup(c.GetConfiguration().GetControlGroup()); group != nil {
		return control.GetState(group).Watermarks
	}
	return nil
}

// inheritWatermarks keeps the watermarks of the replica that the adoption of next destroys, for the following renewals.
// It omits those of the forced cluster, whose logs are the authority whatever they lack.
func (c *Client) inheritWatermarks(next *control.Configuration) {
	if next.GetGeneration() == c.GetConfiguration().GetGeneration() {
		return
	}
	watermarks := maps.Clone(c.getStoredWatermarks())
	maps.DeleteFunc(watermarks, func(node topology.NodeID, _ multiraft.Watermarks) bool {
		return node.GetSite() == next.GetForcedCluster()
	})
	if len(watermarks) > 0 {
		c.inheritedWatermarks.Store(&watermarks)
	}
}
