package shardrpc

import (
	"context"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const copyReadTimeout = 10 * time.Second

// ReadPeerCopies returns the other cluster's copies of bodies that the shard at address cannot
// read. An element is nil if that cluster has no intact copy.
func (r *Router) ReadPeerCopies(ctx context.Context, address Address, bodies ...shard.BodyReference) ([][]byte, error) {
	peer := Address{Cluster: address.Cluster.GetPeer(), Shard: address.Shard}
	encoded, err := r.Call(ctx, peer, transport.LaneBackground, methodReadCopies, codec.Encode(&shard.BodyQuery{Bodies: bodies}))
	if err != nil {
		return nil, convertReadError(err)
	}
	var reply shard.BodyReply
	if _, err := reply.UnmarshalMsg(encoded); err != nil {
		return nil, fmt.Errorf("decode the copies from %s: %w", peer, err)
	}
	if len(reply.Bodies) != len(bodies) {
		return nil, fmt.Errorf("%s answered for %d of %d bodies", peer, len(reply.Bodies), len(bodies))
	}
	for index, content := range reply.Bodies {
		if len(content) == 0 || object.ComputeCRC(content) != bodies[index].CRC {
			reply.Bodies[index] = nil
		}
	}
	return reply.Bodies, nil
}

// ReadPeerCopy is ReadPeerCopies for one body. It returns nil after any failure.
func (r *Router) ReadPeerCopy(ctx context.Context, address Address, body shard.BodyReference) []byte {
	copies, err := r.ReadPeerCopies(ctx, address, body)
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
	ctx, cancel := context.WithTimeout(scheduler.WithClass(request.call.GetContext(), scheduler.ClassRepair), copyReadTimeout)
	defer cancel()
	reply, err := request.Shard.ReadQueriedBodies(ctx, &query)
	if err == nil {
		request.Reply(codec.Encode(&reply))
	}
	return err
}
