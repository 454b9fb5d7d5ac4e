package shardrpc

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	methodAwaitShipping transport.Method = 380
	// shippingReplyDelay is below probeDelay. The caller repeats a request that has not ended by then.
	shippingReplyDelay      = 300 * time.Millisecond
	minShippingPollInterval = 2 * time.Millisecond
)

// ShippingRequester makes a shard ship its changes at once. It returns the incarnation of the peer, or zero if that is known to be unreachable.
type ShippingRequester func(topology.ShardID) (peerIncarnation uint32)

// SetShippingRequester enables Router.AwaitShipping.
func (s *Server) SetShippingRequester(requester ShippingRequester) {
	s.shippingRequester.Store(&requester)
}

// AwaitShipping waits until the peer has merged the changes to keys that the shard had applied before the call. A key of an
// object stands for all its versions, and one without a name for its whole bucket. It returns that peer's incarnation, or zero if the peer is unreachable.
func (r *Router) AwaitShipping(ctx context.Context, address Address, keys []object.Key) (peerIncarnation uint64, err error) {
	for wait := (shippingWait{Keys: keys}); ; {
		var reply shippingWait
		if _, err := r.callRead(ctx, address, methodAwaitShipping, &wait, &reply); err != nil || reply.HasEnded {
			return reply.PeerIncarnation, err
		}
		wait.Version, wait.DirtyTail = reply.Version, reply.DirtyTail
	}
}

func (s *Server) handleAwaitShipping(request Request) (err error) {
	var wait shippingWait
	if _, err := wait.UnmarshalMsg(request.Payload); err != nil {
		return fmt.Errorf("decode the request to await shipping: %w", err)
	}
	requester := s.shippingRequester.Load()
	if requester == nil {
		return ErrUnavailable
	}
	if wait.Version == (object.Version{}) {
		if wait.Version, err = request.Shard.ReadVersion(); err != nil {
			return err
		}
	}
	observed := observation{shard: request.Shard, version: wait.Version, dirtyTail: wait.DirtyTail, includesKey: makeKeyFilter(slices.Values(wait.Keys))}
	var poll func(Request) error
	poll = func(request Request) error {
		// The incarnation is read first, so that nothing that went to its predecessor counts.
		incarnation := uint64((*requester)(request.ID))
		isShipped, err := observed.isShippedTo(incarnation)
		if err != nil {
			return err
		}
		elapsed := time.Since(request.receivedAt)
		reply := shippingWait{Version: wait.Version, DirtyTail: observed.dirtyTail, HasEnded: isShipped || incarnation == 0}
		if isShipped {
			reply.PeerIncarnation = incarnation
		}
		if reply.HasEnded || elapsed >= shippingReplyDelay {
			request.Reply(codec.Encode(&reply))
		} else {
			s.submitReadLater(request, min(max(elapsed/8, minShippingPollInterval), shippingPollInterval), poll)
		}
		return nil
	}
	return poll(request)
}

func (o *observation) isShippedTo(peerIncarnation uint64) (bool, error) {
	if o.shard.GetPeerIncarnation() != peerIncarnation {
		return false, nil
	}
	return o.isShipped()
}

func (s *Server) submitReadLater(request Request, delay time.Duration, handler func(Request) error) {
	time.AfterFunc(delay, func() {
		if !s.readWorkers.submitTask(readTask{request: request, handler: handler}) {
			request.ReplyError(ErrOverloaded)
		}
	})
}
