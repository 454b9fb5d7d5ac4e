package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/s3"
	"github.com/epochstore/epochstore/internal/topology"
)

// purgeRequest is the input of methodPurgePrefix.
type purgeRequest struct {
	Bucket, Prefix string
}

// PurgePrefix deletes everything under prefix, through a node of the primary.
func (c *Client) PurgePrefix(ctx context.Context, bucket, prefix string) error {
	if prefix == "" || len(prefix) > s3.MaxKeyLength || !utf8.ValidString(prefix) {
		return fmt.Errorf("prefix %q must be 1 to %d bytes of UTF-8", prefix, s3.MaxKeyLength)
	}
	taken, err := c.takeSnapshot(ctx)
	if err != nil {
		return err
	}
	nodes := taken.deployment.Nodes
	index := slices.IndexFunc(nodes, func(node topology.Node) bool {
		received := taken.responses[node.ID]
		return received.err == nil && received.report.Role == controlrpc.RolePrimary && node.ID.GetSite() == topology.GetOwner(taken.deployment.Epoch)
	})
	if index < 0 {
		return errors.New("no reachable node accepts writes")
	}
	ctx, cancel := context.WithTimeout(ctx, shardCallTimeout)
	defer cancel()
	_, err = transport.CallJSON[struct{}](ctx, c.transport, nodes[index].ID, transport.LaneRequest, methodPurgePrefix, purgeRequest{bucket, prefix})
	return err
}

// ServePurges makes a node with the given transport and gateway answer Client.PurgePrefix.
func ServePurges(t *transport.Transport, objects *gateway.Gateway) {
	transport.HandleJSON(t, methodPurgePrefix, transport.AccessOperator, func(ctx context.Context, _ topology.NodeID, request purgeRequest) (struct{}, error) {
		bucket, err := objects.ResolveBucket(ctx, request.Bucket)
		if err == nil {
			_, err = objects.PurgePrefix(ctx, bucket, request.Prefix)
		}
		return struct{}{}, err
	})
}
