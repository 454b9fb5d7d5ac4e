package linkshare

import (
	"context"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// registerHandler serves each request of method on a goroutine of its own.
func (s *Service) registerHandler(method transport.Method, serve func(ctx context.Context, payload []byte) ([]byte, error)) {
	s.options.Transport.Handle(method, func(request *transport.Request) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.context.Err() != nil {
			request.ReplyError(transport.ErrClosed)
			return
		}
		s.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(s.context, forwardTimeout)
			defer cancel()
			defer context.AfterFunc(request.GetContext(), cancel)()
			if reply, err := serve(ctx, request.Payload); err != nil {
				request.ReplyError(err)
			} else {
				request.Reply(reply)
			}
			request.ReleasePayload()
		})
	})
}

func (s *Service) waitUntilIdle(ctx context.Context, _ []byte) ([]byte, error) {
	for start := time.Now(); s.options.Meter.HasWaitingBodies(); {
		if time.Since(start) >= idleTimeout || wait.Sleep(ctx, grantInterval) != nil {
			return nil, errBusy
		}
	}
	return nil, nil
}

func (s *Service) forwardRequest(ctx context.Context, payload []byte) ([]byte, error) {
	var header forwardHeader
	request, err := header.UnmarshalMsg(payload)
	if err != nil {
		return nil, fmt.Errorf("decode the header of a forwarded request: %w", err)
	}
	if header.Traffic != scheduler.TrafficUrgentBodies && header.Traffic != scheduler.TrafficOtherBodies {
		return nil, fmt.Errorf("a forwarded request has traffic %d, expected that of content", header.Traffic)
	}
	if shardCount := s.options.ShardCount; int(header.Shard) >= shardCount {
		return nil, fmt.Errorf("a forwarded request is for shard %d, expected one below %d", header.Shard, shardCount)
	}
	transfer, err := s.options.Meter.BeginTransfer(ctx, s.options.Link, header.Traffic, int64(len(request)))
	if err != nil {
		return nil, err
	}
	defer transfer.Close()
	address := shardrpc.Address{Cluster: s.options.Transport.GetSelf().GetSite().GetPeer(), Shard: header.Shard}
	return s.options.Router.CallPaced(ctx, address, transport.LaneBackground, header.Method, transfer, request)
}
