package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

func (s *Server) restoreObject(ctx context.Context, _ topology.NodeID, request gateway.Restoration) (result gateway.WriteResult, err error) {
	if s.options.RestoreObject == nil {
		return gateway.WriteResult{}, errors.New("a witness stores no objects")
	}
	commandLine := fmt.Sprintf("restore %q %q --epoch=%d --to=%q", request.Bucket, request.Key, request.Epoch, request.NewKey) +
		formatIf(request.VersionID != "", " --version-id=%q", request.VersionID) + formatIf(request.Overwrite, " --overwrite")
	err = s.options.Control.RunAudited(ctx, commandLine, func() (err error) {
		result, err = s.options.RestoreObject(ctx, request)
		return err
	})
	return result, err
}

// RestoreObject has a node of the primary write a retained copy as a new object.
func (c *Client) RestoreObject(ctx context.Context, request gateway.Restoration) (gateway.WriteResult, error) {
	node, err := c.findWritableNode(ctx)
	if err != nil {
		return gateway.WriteResult{}, err
	}
	return transport.CallJSON[gateway.WriteResult](ctx, c.transport, node, transport.LaneRequest, methodRestoreObject, request)
}
