package peer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/routing"
)

const (
	// PullLane carries pulls, whose replies may hold large bodies.
	PullLane = transport.LaneBulk
	// ProbeLane carries only short messages between the clusters, so that none waits behind a body.
	ProbeLane = transport.LaneRequest
	// SilenceLimit is the time without a reply from which the peer counts as unreachable.
	SilenceLimit = 10 * HeartbeatInterval
	// RetryDelay separates attempts that failed because a leader or the peer was unavailable.
	RetryDelay = 100 * time.Millisecond
	// HeartbeatInterval separates two reports of the shipped version.
	HeartbeatInterval = 500 * time.Millisecond
	// HeartbeatTimeout bounds the wait for the reply to one.
	HeartbeatTimeout = 15 * time.Second
	// minPackedBacklogBytes is the sender's backlog from which bodies bypass the receiver's log.
	// A smaller one would wait for maxPackAge and then make a small pack.
	minPackedBacklogBytes = PackSize / 2
	// requestTimeout allows for a busy receiver and for a slow link. The
	// router notices a failed peer much sooner.
	requestTimeout = 2 * time.Minute
)

// Session connects the leader of a shard with the peer's, during one term and one incarnation of each.
type Session struct {
	*Node
	*maintenance.Leader
	Identity Header
	// OnReply is called for each reply of the peer. It must be set before the first request.
	OnReply func(roundTrip time.Duration)
	// ConnectionCount rises whenever an unreachable peer returns.
	ConnectionCount atomic.Uint64
	// ProbeLock is held by the goroutine that probes an unreachable peer.
	ProbeLock chan struct{}

	mutex       sync.Mutex
	isPeerDown  bool
	peerShipped object.Version
}

// NewSession returns the session of leader. It ships nothing before a heartbeat has
// shown the epoch of the peer, because a drain that passed for steady replication would not yield.
func (n *Node) NewSession(leader *maintenance.Leader) *Session {
	return &Session{Node: n, Leader: leader, Identity: n.GetIdentity(leader), ProbeLock: make(chan struct{}, 1), isPeerDown: true}
}

// Request is a message to the leader of the same shard in the other cluster.
type Request struct {
	Method    transport.Method
	Payload   [][]byte
	Shipped   object.Version
	ReadEpoch object.Epoch   // See Header.ReadEpoch.
	Lane      transport.Lane // Zero selects the connection of the offer pipeline.
	// Transfer, if not nil, holds the request's credits of the link. CallPeer closes it.
	Transfer *admission.Transfer
}

// CallPeer sends r in the class of ctx, and returns the reply.
func (s *Session) CallPeer(ctx context.Context, r Request) (reply []byte, err error) {
	sent := s.Identity
	sent.Shipped, sent.Class, sent.UsesPacks = r.Shipped, admission.GetClass(ctx), s.HasLargeBacklog()
	sent.ReadEpoch = r.ReadEpoch
	lane, sentAt := cmp.Or(r.Lane, transport.LaneReplication), time.Now()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	address := routing.Address{Cluster: s.Cluster.GetPeer(), Shard: s.ID}
	if parts := append([][]byte{codec.Encode(&sent)}, r.Payload...); r.Transfer == nil {
		reply, err = s.Options.ShardClient.CallWithPolicy(ctx, address, lane, r.Method, routing.RetryPolicy{StopsAtRefusal: lane == transport.LaneReplication}, parts...)
	} else {
		reply, err = s.Options.ShardClient.CallPaced(ctx, address, lane, r.Method, r.Transfer, parts...)
		r.Transfer.Close()
	}
	if err != nil {
		if ctx.Err() == nil && (errors.Is(err, routing.ErrUnavailable) || errors.Is(err, routing.ErrOutcomeUnknown)) {
			s.setPeerDown(true) // A heartbeat finds the next leader at less cost than a batch.
		}
		return nil, err
	}
	if sent.Class == admission.ClassDrain && !s.Shard.HoldsEpoch() { // A primary can rebuild its peer for days.
		s.Options.Scheduler.ObserveDrain()
	}
	s.OnReply(time.Since(sentAt))
	return s.logPeerEpoch(ctx, reply)
}

// logPeerEpoch logs the epoch that ends reply, and returns the rest. A shard that has not logged
// the end of its own epoch would take a drain for steady replication, and keep no drain log.
func (s *Session) logPeerEpoch(ctx context.Context, reply []byte) ([]byte, error) {
	const epochSize = 4
	length := len(reply) - epochSize
	if length < 0 {
		return nil, fmt.Errorf("the peer's reply of %d bytes has no epoch", len(reply))
	}
	return reply[:length], s.AdvanceEpoch(ctx, object.Epoch(binary.BigEndian.Uint32(reply[length:])))
}

// EncodeMerge completes merge, whose offers have been read, and returns its encoding followed by bodies.
func (s *Session) EncodeMerge(merge *shard.Merge, bodies ...[]byte) []byte {
	merge.Time = s.Options.Server.ReadClock().Time
	// Read after the records, the epoch and the revision cover all of them.
	merge.Epoch, merge.Revision = s.Shard.GetEpoch(), s.Shard.GetRevision()
	merge.SenderIncarnation = uint64(s.Identity.SenderIncarnation)
	if merge.HasUnits = s.HasUnits(); !merge.HasUnits {
		merge.Units = nil
	}
	return shard.EncodeCommand(merge, bodies...)
}

// EncodeOffers is EncodeMerge for the Payload of a Request.
func (s *Session) EncodeOffers(merge *shard.Merge, bodies [][]byte) [][]byte {
	command := s.EncodeMerge(merge)
	if merge.HasUnits {
		command = compressCommand(command)
	}
	return append([][]byte{command}, bodies...)
}

// SendOffers makes r offer records to the peer, and returns the outcome of each. r may already have its Payload.
func (s *Session) SendOffers(ctx context.Context, r Request, merge *shard.Merge, bodies [][]byte) ([]shard.Outcome, error) {
	if r.Method = MethodOffer; r.Payload == nil {
		r.Payload = s.EncodeOffers(merge, bodies)
	}
	reply, err := s.CallPeer(ctx, r)
	if err != nil {
		return nil, err
	}
	if len(reply) != len(merge.Offers) {
		return nil, fmt.Errorf("peer answered %d of %d offers", len(reply), len(merge.Offers))
	}
	outcomes := DecodeOutcomes(reply)
	s.Counters.OffersSent.Add(uint64(len(outcomes)))
	for _, body := range bodies {
		s.Counters.BodyBytesSent.Add(uint64(len(body)))
	}
	return outcomes, nil
}

// GetShippedVersion returns the shard's shipped version for this worker's peer. It is zero until a restored
// shard is reconciled, so that the peer settles no key edit after it has copied the versions.
func (s *Session) GetShippedVersion() (object.Version, error) {
	status, err := s.Shard.GetStatus()
	if err != nil || status.PeerIncarnation != uint64(s.Identity.ReceiverIncarnation) || !s.isReconciled() {
		return object.Version{}, err
	}
	return status.Shipped, nil
}

// SendHeartbeat reports the shipped version, and records whether the peer is reachable.
func (s *Session) SendHeartbeat(ctx context.Context) error {
	shipped, err := s.GetShippedVersion()
	if err != nil {
		return err
	}
	// The heartbeat queues behind offers, so on a full link it is slow without being lost.
	ctx, cancel := context.WithTimeout(ctx, HeartbeatTimeout)
	defer cancel()
	_, err = s.CallPeer(ctx, Request{Method: MethodOffer, Shipped: shipped, Payload: [][]byte{shard.EncodeCommand(&shard.Merge{})}})
	s.setPeerDown(err != nil)
	return err
}

func (s *Session) setPeerDown(isDown bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isPeerDown && !isDown {
		s.ConnectionCount.Add(1)
	}
	s.isPeerDown = isDown
}

// WaitForPeer returns once the last heartbeat has succeeded. While the peer is
// down, the pipelines therefore read nothing from the disk.
func (s *Session) WaitForPeer(ctx context.Context) error {
	if err := s.waitUntilReconciled(ctx); err != nil {
		return err
	}
	if err := wait.AcquireSlot(ctx, s.ProbeLock); err != nil {
		return err
	}
	defer func() { <-s.ProbeLock }()
	s.mutex.Lock()
	isPeerDown := s.isPeerDown
	s.mutex.Unlock()
	for isPeerDown && s.SendHeartbeat(ctx) != nil {
		if err := wait.Sleep(ctx, RetryDelay); err != nil {
			return err
		}
	}
	return nil
}

// HasLargeBacklog reports whether the backlog holds enough bodies to ship them in packs.
func (s *Session) HasLargeBacklog() bool { return s.Shard.GetBacklogBytes() >= minPackedBacklogBytes }
