package replication

import (
	"context"

	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/replication/pull"
	"github.com/epochstore/epochstore/internal/replication/sender"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// Options configures a Service.
type Options = peer.Options

// Service is the replication of one node.
type Service struct {
	*peer.Node
	senders *sender.Service
	pulls   *pull.Service
	runner  *maintenance.Runner[*worker]
}

// Start registers the handlers and runs a worker for each shard that the node leads.
func Start(options Options) *Service {
	node := peer.NewNode(options)
	s := &Service{Node: node, senders: sender.NewService(node), pulls: pull.StartService(node)}
	// A worker serves one term and one incarnation of the peer, so none of its memory can be outdated.
	s.runner = maintenance.StartRunner(maintenance.RunnerOptions[*worker]{
		Host:       options.Host,
		Logger:     options.Logger,
		NewWorker:  s.newWorker,
		IsOutdated: func(w *worker) bool { return w.Identity != s.GetIdentity(w.Leader) },
	})
	s.registerHandler(peer.MethodOffer, func(w *worker) peer.Handler { return w.receiver.ReceiveOffers })
	s.registerHandler(peer.MethodFindChunks, func(w *worker) peer.Handler { return w.receiver.FindChunks })
	s.registerHandler(peer.MethodStageChunk, func(w *worker) peer.Handler { return w.receiver.StageChunk })
	s.registerHandler(peer.MethodReservePack, func(w *worker) peer.Handler { return w.receiver.ReservePack })
	s.registerHandler(peer.MethodPackCommand, func(w *worker) peer.Handler { return w.receiver.ServePackCommand })
	s.registerHandler(peer.MethodGetFilter, func(w *worker) peer.Handler { return w.sender.ServeFilter })
	s.registerHandler(peer.MethodPull, func(w *worker) peer.Handler { return w.sender.ServePull })
	options.Transport.Handle(peer.MethodProbe, s.serveProbe)
	options.Server.SetPullerLookup(s.findPuller)
	return s
}

// Close stops every worker and waits for it.
func (s *Service) Close() {
	s.runner.Close()
	s.Node.Close()
}

// NotifyLeadershipChange makes the workers follow the node's leaderships. It does not block.
func (s *Service) NotifyLeadershipChange() { s.runner.NotifyLeadershipChange() }

// Repair ships the current record of key, even if the peer would take it for a
// collected tombstone. The node must lead the key's shard.
func (s *Service) Repair(ctx context.Context, id topology.ShardID, key object.Key) error {
	w := s.runner.GetWorker(id)
	if w == nil {
		return multiraft.ErrNotLeader
	}
	return w.sender.Repair(ctx, key)
}

// Statistics holds the counters of a Service since it started.
type Statistics struct {
	OffersSent       uint64
	OffersReceived   uint64
	OffersSuperseded uint64 // Received, and settled without a log write.
	BodyBytesSent    uint64
	DirectPacks      uint64 // Sent as fragments.
	RelayedPacks     uint64 // Sent as plain bodies.
	Pulls            uint64 // Objects requested from the other cluster ahead of its drain.
	ShippingFailures uint64 // Failed attempts to ship a deferred object.
	// RetryingObjects is the number of objects whose last attempt failed. They stay in the backlog.
	RetryingObjects int
}

// GetStatistics returns the current counters.
func (s *Service) GetStatistics() Statistics {
	return Statistics{
		OffersSent:       s.Counters.OffersSent.Load(),
		OffersReceived:   s.Counters.OffersReceived.Load(),
		OffersSuperseded: s.Counters.OffersSuperseded.Load(),
		BodyBytesSent:    s.Counters.BodyBytesSent.Load(),
		DirectPacks:      s.Counters.DirectPacks.Load(),
		RelayedPacks:     s.Counters.RelayedPacks.Load(),
		Pulls:            s.Counters.Pulls.Load(),
		ShippingFailures: s.Counters.ShippingFailures.Load(),
		RetryingObjects:  s.senders.CountRetryingObjects(),
	}
}

// MeasureProgress returns the Progress of a shard whose current counters are given.
// It is zero unless the node leads the shard.
func (s *Service) MeasureProgress(id topology.ShardID, counters []shard.EpochCounters) sender.Progress {
	w := s.runner.GetWorker(id)
	if w == nil {
		return sender.Progress{}
	}
	return w.sender.MeasureProgress(counters)
}

// registerHandler serves each request of method on a goroutine of its own. The senders'
// windows bound their number.
func (s *Service) registerHandler(method transport.Method, selectHandler func(*worker) peer.Handler) {
	s.Options.Server.Handle(method, func(call shardrpc.Request) {
		w := s.runner.GetOrStartWorker(call.ID)
		serve := func() {
			if reply, err := w.ServeRequest(s.Context, call.Payload, selectHandler(w)); err != nil {
				call.ReplyError(err)
			} else {
				call.Reply(reply)
				call.ReleasePayload() // After an error, a proposal may still refer to it.
			}
		}
		if w == nil || !s.StartGoroutine(serve) {
			call.ReplyError(multiraft.ErrNotLeader)
		}
	})
}

// serveProbe also lists a shard that has yet to log the current epoch, because a pull makes it do so.
func (s *Service) serveProbe(call *transport.Request) {
	var reply peer.ProbeReply
	for _, group := range s.Options.Host.ListGroups() {
		if group.GetID().IsControl() || !group.GetStatus().IsLeader {
			continue
		}
		if w := s.runner.GetOrStartWorker(topology.ShardID(group.GetID())); w != nil && w.MayOffer() {
			reply.LedShards = append(reply.LedShards, w.ID)
		}
	}
	call.Reply(codec.Encode(&reply))
}

// findPuller is the node's shardrpc.PullerLookup. It also serves the first request of a term.
func (s *Service) findPuller(id topology.ShardID) shardrpc.Puller {
	if !s.pulls.MayPull(s.Options.GetConfiguration()) {
		return nil
	}
	if w := s.runner.GetOrStartWorker(id); w != nil {
		if p := w.pull.UpdatePuller(); p != nil {
			return p
		}
	}
	return nil
}
