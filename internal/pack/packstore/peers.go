package packstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// A peer is asked for its report every reportInterval, and every retryInterval while it is down.
	reportInterval = 2 * time.Second
	retryInterval  = 250 * time.Millisecond
	reportTimeout  = 2 * time.Second
	// Uploads can use up the space of a peer that is low on it within reportInterval.
	reportIntervalWhenLow = 500 * time.Millisecond
)

// Members is what a Store needs to know of its cluster.
type Members struct {
	Nodes   []topology.Node
	Leaving []topology.NodeID
	// Slow lists the nodes that are read and written only if the others do not suffice.
	Slow []topology.NodeID
	// RetiringDisks lists the disks whose fragments belong elsewhere.
	RetiringDisks []topology.DiskID
	// RepairDelay is how long a node is unreachable before its fragments are rebuilt.
	RepairDelay time.Duration
}

// peerTable is the node's view of its cluster, itself included. It is soft state:
// it directs the work, but no result depends on it being current.
type peerTable struct {
	mutex   sync.Mutex
	members Members
	peers   map[topology.NodeID]*peer
}

type peer struct {
	stop    context.CancelFunc
	pollNow chan struct{}

	report    *nodeReport // Immutable; nil until the first answer.
	downSince time.Time   // Zero while the peer answers.
}

// SetMembers replaces the store's list of the nodes of its cluster. It does not block.
func (s *Store) SetMembers(members Members) {
	t := &s.peers
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.members = members
	s.slowWriters.setNodeCount(len(members.Nodes))
	s.slowReaders.setNodeCount(len(members.Nodes))
	for id, p := range t.peers {
		if !slices.ContainsFunc(members.Nodes, func(node topology.Node) bool { return node.ID == id }) {
			p.stop()
			delete(t.peers, id)
		}
	}
	for _, node := range members.Nodes {
		if t.peers[node.ID] == nil {
			ctx, stop := context.WithCancel(s.context)
			p := &peer{stop: stop, pollNow: make(chan struct{}, 1)}
			t.peers[node.ID] = p
			s.startGoroutine(func() { s.pollPeer(ctx, node.ID, p.pollNow) })
		}
	}
}

func (s *Store) pollPeer(ctx context.Context, node topology.NodeID, pollNow <-chan struct{}) {
	for ctx.Err() == nil {
		report, err := s.fetchReport(ctx, node)
		s.peers.updatePeer(node, func(p *peer) {
			if err == nil {
				p.report, p.downSince = report, time.Time{}
			} else {
				p.markDown()
			}
		})
		if wait.Sleep(ctx, retryInterval) == nil && err == nil {
			interval := reportInterval
			if report.isLow() {
				interval = reportIntervalWhenLow
			}
			select {
			case <-time.After(interval - retryInterval):
			case <-pollNow:
			case <-ctx.Done():
			}
		}
	}
}

func (s *Store) fetchReport(ctx context.Context, node topology.NodeID) (*nodeReport, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	reply, err := s.options.Transport.Call(ctx, node, transport.LaneRequest, methodReport)
	if err != nil {
		return nil, err
	}
	report := new(nodeReport)
	_, err = report.UnmarshalMsg(reply)
	return report, err
}

func (p *peer) markDown() {
	if p.downSince.IsZero() {
		p.downSince = time.Now()
	}
}

func (t *peerTable) updatePeer(node topology.NodeID, update func(*peer)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.peers[node]; p != nil {
		update(p)
	}
}

// observeFailure records the error of a call. Unless node itself sent it, node is down until its next report.
func (t *peerTable) observeFailure(node topology.NodeID, err error) {
	t.updatePeer(node, func(p *peer) {
		if _, isAnswer := errors.AsType[*transport.Error](err); !isAnswer && !errors.Is(err, transport.ErrQueueFull) {
			p.markDown()
			wait.Notify(p.pollNow)
		}
	})
}

// isResponsive reports whether the disk's node is up, is not slow and has not reported the disk as lost.
func (t *peerTable) isResponsive(id topology.DiskID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[id.GetNode()]
	return p != nil && p.downSince.IsZero() && !slices.Contains(t.members.Slow, id.GetNode()) && (p.report == nil || p.report.findDisk(id) != nil)
}
