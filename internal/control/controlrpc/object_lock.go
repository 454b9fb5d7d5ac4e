package controlrpc

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// SetBucketObjectLock submits change, and returns a configuration that has it.
func (c *Client) SetBucketObjectLock(ctx context.Context, change control.SetBucketObjectLock) (*control.Configuration, error) {
	return c.submitAsPrimary(ctx, change)
}

// ConfirmAdoption returns an error unless every node of both clusters
// has stored configuration or a later one. A forced failover then includes it.
func (c *Client) ConfirmAdoption(ctx context.Context, configuration *control.Configuration) error {
	ctx, cancel := context.WithTimeout(ctx, LeaseExpiry)
	defer cancel()
	nodes := configuration.ListNodeIDs(topology.Clusters[:]...)
	confirmed := CallNodes(nodes, func(node topology.NodeID) error {
		response, err := c.callExchange(ctx, node, configuration)
		// A later generation has higher revisions, and may lack configuration.
		if err == nil && (response.Revision < configuration.Revision || c.GetConfiguration().GetGeneration() != configuration.GetGeneration()) {
			err = control.ErrUnavailable
		}
		return err
	})
	if missing := slices.DeleteFunc(nodes, func(node topology.NodeID) bool { return slices.Contains(confirmed, node) }); len(missing) > 0 {
		return fmt.Errorf("nodes %v did not confirm revision %d of the control state", missing, configuration.Revision)
	}
	return nil
}
