package controlrpc

import (
	"context"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// methodConfirmWithoutVoter is served by every node, and needs release.VersionSettledKeys.
const methodConfirmWithoutVoter transport.Method = 250

// ConfirmWithoutVoter calls multiraft.Host.ConfirmWithoutVoter on node.
func (r *Remote) ConfirmWithoutVoter(ctx context.Context, node, lost topology.NodeID) error {
	_, err := transport.CallJSON[struct{}](ctx, r.transport, node, transport.LaneControl, methodConfirmWithoutVoter, lost)
	return err
}

func (s *Server) handleConfirmWithoutVoter(_ context.Context, _, lost topology.NodeID) (struct{}, error) {
	s.client.options.Logger.Warn("an operator lets the waiting shards start without a lost node", "lost_node", lost)
	return struct{}{}, s.host.ConfirmWithoutVoter(lost)
}
