package controlrpc

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// Even if every initial member is empty, nodes that were added later may have the data. So a first start also needs
// a permission, from the operator or from the node that has deleted the bootstrap token. It is not stored.

const methodPermitBootstrap transport.Method = 240

// PermitBootstrap lets nodes start a new deployment once all initial members are empty. It returns those that answered.
func (r *Remote) PermitBootstrap(ctx context.Context, nodes []topology.NodeID) []topology.NodeID {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	return CallNodes(nodes, func(node topology.NodeID) error {
		_, err := transport.CallJSON[struct{}](ctx, r.transport, node, transport.LaneControl, methodPermitBootstrap, struct{}{})
		return err
	})
}

func (c *Client) handlePermitBootstrap(ctx context.Context, _ topology.NodeID, _ struct{}) (struct{}, error) {
	if err := c.transport.RequireRole(ctx, pki.RoleManage, "bootstrap", ""); err != nil {
		return struct{}{}, err
	}
	wait.Notify(c.onBootstrapPermission)
	return struct{}{}, nil
}

// IsAwaitingBootstrap reports whether the node lacks only the permission to start a new deployment.
func (c *Client) IsAwaitingBootstrap() bool { return c.isAwaitingBootstrap.Load() }

// waitForBootstrapPermission reports false if ctx ends or a later Configuration arrives first.
func (c *Client) waitForBootstrapPermission(ctx context.Context) bool {
	// Only a permitted start creates a control replica. One that is interrupted before the first change continues.
	wasPermitted := c.replicas.GetGroup(c.options.Initial.GetControlGroup()) != nil
	if wasPermitted || c.consumeBootstrapToken() {
		c.goroutines.Go(func() { c.shareBootstrapPermission(ctx) })
		return true
	}
	c.isAwaitingBootstrap.Store(true)
	defer c.isAwaitingBootstrap.Store(false)
	ticker, loggedAt := time.NewTicker(RenewalInterval), time.Now()
	defer ticker.Stop()
	for ctx.Err() == nil && c.isInitial(c.GetConfiguration()) {
		select {
		case <-c.onBootstrapPermission:
			return true
		case <-ticker.C:
		case <-ctx.Done():
		}
		if time.Since(loggedAt) >= firstStartLogInterval {
			loggedAt = time.Now()
			c.options.Logger.Warn(`not starting a new deployment; if it has never served, run "epochstore bootstrap"`)
		}
	}
	return false
}

// shareBootstrapPermission passes the permission on until the deployment has started, so that a node may restart meanwhile.
func (c *Client) shareBootstrapPermission(ctx context.Context) {
	others := control.SubtractNodes(c.options.Initial.ListMemberIDs(), []topology.NodeID{c.self})
	for c.isInitial(c.GetConfiguration()) {
		if c.PermitBootstrap(ctx, others); wait.Sleep(ctx, RenewalInterval) != nil {
			return
		}
	}
}

func (c *Client) consumeBootstrapToken() bool {
	isConsumed, err := c.options.ConsumeBootstrapToken()
	if err != nil {
		c.options.Logger.Warn("the bootstrap token is not used; delete it", "error", err)
	}
	return isConsumed
}

// discardBootstrapToken deletes a further copy of the token once the deployment has started. It would permit a second start.
func (c *Client) discardBootstrapToken(ctx context.Context) {
	for c.isInitial(c.GetConfiguration()) {
		if wait.Sleep(ctx, RenewalInterval) != nil {
			return
		}
	}
	c.consumeBootstrapToken()
}
