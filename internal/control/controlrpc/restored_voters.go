package controlrpc

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// Control voters on restored disks may lack changes that any other member has adopted. So they elect a leader only
// after every member has answered. The voters then know the highest Revision, and checkRollback stops a leader that lacks it.

// confirmRestoredVoters calls Group.ConfirmMembers if the node's control replica awaits that, and every member answers.
func (c *Client) confirmRestoredVoters(ctx context.Context) {
	group := c.replicas.GetGroup(c.GetConfiguration().GetControlGroup())
	if group == nil || !group.GetStatus().AwaitsMembers {
		return
	}
	answered := c.adoptFromMembers(ctx)
	known := c.GetConfiguration()
	if silent := control.SubtractNodes(known.ListMemberIDs(), answered); len(silent) > 0 {
		c.options.Logger.Warn(`control voters run on restored disks and wait for every member; start the silent ones, or run "epochstore control recover"`, "silent", silent)
		return
	}
	// A voter that has kept running asks no member, and may be elected.
	if informed := c.Exchange(ctx, known.Voters, known); len(informed) == len(known.Voters) {
		group.ConfirmMembers()
	}
}

// adoptFromMembers returns the members whose Configuration is not newer than the one that this node then has.
func (c *Client) adoptFromMembers(ctx context.Context) []topology.NodeID {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	return CallNodes(c.GetConfiguration().ListMemberIDs(), func(member topology.NodeID) error {
		response, err := c.callExchange(ctx, member, nil)
		if revision := c.GetConfiguration().Revision; err == nil && revision < response.Revision {
			return fmt.Errorf("revision %d of node %s was not adopted; the known one is %d", response.Revision, member, revision)
		}
		return err
	})
}

// isPromotedOnRestoredDisks reports whether this process took part in the forced failover of its cluster that started the present control group.
func (c *Client) isPromotedOnRestoredDisks() bool {
	known := c.GetConfiguration()
	return known.PromotesRestoredDisks(c.self.GetSite()) || (known.GetGeneration() > 0 && c.promotedGeneration.Load() == known.GetGeneration())
}
