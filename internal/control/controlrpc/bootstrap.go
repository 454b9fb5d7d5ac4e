package controlrpc

import (
	"context"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// listBootstrapNodes returns the ConfiguredNodes that known lacks, while known is the initial Configuration.
func (c *Client) listBootstrapNodes(known *control.Configuration) (nodes []topology.Node) {
	if known.Revision > c.options.Initial.Revision {
		return nil
	}
	for _, node := range c.options.ConfiguredNodes {
		if node.ID != c.self && !known.IsMember(node.ID) && !known.IsRetired(node.ID) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// addOfferedPeers lets the node fetch the catalog of offered, although all members that it knows may have been replaced.
func (c *Client) addOfferedPeers(offered *control.Configuration) {
	defer c.lockAdoption()()
	if known := c.GetConfiguration(); known.CheckHistory(offered) == nil {
		c.offered = offered
		c.setPeers(known)
	}
}

// fetchFirstConfiguration asks the nodes that were added later, because all initial nodes may have been replaced.
func (c *Client) fetchFirstConfiguration(ctx context.Context) {
	for {
		var ids []topology.NodeID
		for _, node := range c.listBootstrapNodes(c.GetConfiguration()) {
			ids = append(ids, node.ID)
		}
		if c.Exchange(ctx, ids, nil); len(ids) == 0 || wait.Sleep(ctx, RenewalInterval) != nil {
			return
		}
	}
}
