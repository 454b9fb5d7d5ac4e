package shardrpc

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// connectConcurrency spreads a node's TLS handshakes, because it is serving users meanwhile.
	connectConcurrency = 32
	connectTimeout     = 2 * time.Second
)

// ConnectToStandby makes node find the leader of each of the standby's shards and
// connect to it. A new connection takes three round trips, for which the first
// requests after a switchover would otherwise wait. t must be the operator's.
func ConnectToStandby(ctx context.Context, t *transport.Transport, node topology.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	_, err := transport.CallJSON[struct{}](ctx, t, node, transport.LaneControl, methodConnectToStandby, struct{}{})
	return err
}

func (r *Router) handleConnectToStandby(ctx context.Context, _ topology.NodeID, _ struct{}) (struct{}, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	routes := r.routes[r.getConfiguration().GetPrimary().GetPeer()]
	request := codec.Encode(&objectRequest{}) // No object has the zero key.
	var reads errgroup.Group
	reads.SetLimit(connectConcurrency)
	for _, lane := range []transport.Lane{transport.LaneRequest, transport.LaneBulk} {
		// In shard order, all nodes would dial the same leaders at once.
		for _, index := range rand.Perm(len(routes)) {
			reads.Go(func() error {
				_, err := r.Call(ctx, routes[index].address, lane, methodReadObject, request)
				return err
			})
		}
	}
	return struct{}{}, reads.Wait()
}
