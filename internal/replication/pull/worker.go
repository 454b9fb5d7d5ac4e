package pull

import (
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/replication/receiver"
)

// Service is what the workers of one node share.
type Service struct {
	node  *peer.Node
	peers *peerMonitor
}

// StartService monitors the other cluster until node closes.
func StartService(node *peer.Node) *Service {
	s := &Service{node: node, peers: newPeerMonitor()}
	node.StartGoroutine(s.runPeerMonitor)
	return s
}

// Worker holds the Puller of one shard during one session.
type Worker struct {
	*peer.Session
	service  *Service
	receiver *receiver.Worker
	Puller   atomic.Pointer[Puller] // Nil unless the peer has an undrained epoch.
}

// NewWorker returns a worker whose pulls merge through merger.
func (s *Service) NewWorker(merger *receiver.Worker) *Worker {
	w := &Worker{Session: merger.Session, service: s, receiver: merger}
	merger.TrackOffers = w.trackOffers
	return w
}
