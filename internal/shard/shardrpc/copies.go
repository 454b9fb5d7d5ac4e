package shardrpc

import (
	"context"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/routing"
)

const copyReadTimeout = 10 * time.Second

// ReadPeerCopies returns the other cluster's copies of bodies that the shard at address cannot
// read. An element is nil if that cluster has no intact copy.
func (c *Client) ReadPeerCopies(ctx context.Context, address routing.Address, bodies ...shard.BodyReference) ([][]byte, error) {
	copies := make([][]byte, len(bodies))
	return copies, shard.CompleteBodies(bodies, copies, func(query *shard.BodyQuery) (shard.BodyReply, error) {
		return c.QueryBodies(ctx, routing.Address{Cluster: address.Cluster.GetPeer(), Shard: address.Shard}, query)
	})
}

// QueryBodies returns the answer of the leader of address to query.
func (c *Client) QueryBodies(ctx context.Context, address routing.Address, query *shard.BodyQuery) (reply shard.BodyReply, _ error) {
	encoded, err := c.Call(ctx, address, transport.LaneBackground, methodReadCopies, codec.Encode(query))
	if err != nil {
		return reply, convertReadError(err)
	}
	if _, err := reply.UnmarshalMsg(encoded); err != nil {
		return reply, fmt.Errorf("decode the copies from %s: %w", address, err)
	}
	return reply, nil
}

// ReadPeerCopy is ReadPeerCopies for one body. It returns nil after any failure.
func (c *Client) ReadPeerCopy(ctx context.Context, address routing.Address, body shard.BodyReference) []byte {
	copies, err := c.ReadPeerCopies(ctx, address, body)
	if err != nil {
		return nil
	}
	return copies[0]
}

func handleReadCopies(request Request) error {
	var query shard.BodyQuery
	if _, err := query.UnmarshalMsg(request.Payload); err != nil {
		return fmt.Errorf("decode the query for bodies: %w", err)
	}
	ctx, cancel := context.WithTimeout(admission.WithClass(request.call.GetContext(), admission.ClassRepair), copyReadTimeout)
	defer cancel()
	reply, err := request.Shard.ReadQueriedBodies(ctx, &query)
	if err == nil {
		request.Reply(codec.Encode(&reply))
	}
	return err
}
