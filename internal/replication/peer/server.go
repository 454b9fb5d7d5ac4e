package peer

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
)

// Handler serves the payload of a request from the peer.
type Handler func(ctx context.Context, received *Header, payload []byte) (reply []byte, err error)

// ServeRequest checks the header of a request and passes its payload to handler.
// It appends the receiver's epoch to the reply.
func (s *Session) ServeRequest(ctx context.Context, request []byte, handler Handler) ([]byte, error) {
	var received Header
	payload, err := received.UnmarshalMsg(request)
	if err != nil {
		return nil, fmt.Errorf("decode header: %w", err)
	}
	if received.SenderIncarnation != s.Identity.ReceiverIncarnation || received.ReceiverIncarnation != s.Identity.SenderIncarnation {
		return nil, fmt.Errorf("request is from incarnation %d to %d, expected from %d to %d",
			received.SenderIncarnation, received.ReceiverIncarnation, s.Identity.ReceiverIncarnation, s.Identity.SenderIncarnation)
	}
	s.mutex.Lock()
	s.peerShipped = object.MaxVersion(s.peerShipped, received.Shipped)
	s.mutex.Unlock()
	if received.Class == admission.ClassDrain {
		s.Options.Scheduler.ObserveDrain()
	}
	reply, err := handler(admission.WithClass(ctx, min(received.Class, admission.ClassMaintenance)), &received, payload)
	if s.Group.GetStatus().Term != s.Term {
		// The reply may rest on entries that the next leader has not applied yet.
		return nil, multiraft.ErrNotLeader
	}
	return binary.BigEndian.AppendUint32(reply, uint32(max(s.Shard.GetEpoch(), s.Options.GetConfiguration().Epoch))), err
}

// GetPeerShippedVersion returns the highest shipped version that the peer has reported.
func (s *Session) GetPeerShippedVersion() object.Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.peerShipped
}
