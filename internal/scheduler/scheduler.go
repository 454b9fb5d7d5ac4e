// Package scheduler keeps a node's background work out of the way of its users.
//
// Work has a Class, which travels in its context. Every resource serves the classes in order of
// priority, with a floor for each (Queue), and admits background work only while that adds no
// queue of its own: a disk or a peer connection through credits (Resource), and the processors in
// slices (Scheduler.RunSlice). A user's request never waits here.
package scheduler

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// SliceDuration is the most background work that a user's request should find ahead of it in any queue.
const SliceDuration = time.Millisecond

// Scheduler holds the resources of one node. It is safe for concurrent use.
type Scheduler struct {
	mutex sync.Mutex
	peers map[topology.NodeID]*Resource
}

// New returns the scheduler of an idle node.
func New() *Scheduler { return &Scheduler{peers: map[topology.NodeID]*Resource{}} }

// GetPeer returns the resource that stands for the network path to node.
func (s *Scheduler) GetPeer(node topology.NodeID) *Resource {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.peers[node] == nil {
		s.peers[node] = s.NewResource()
	}
	return s.peers[node]
}

// RunSlice runs work, which should compute for about SliceDuration, in the turn of the class of ctx.
// work may read the index, but must not wait for the network, the log or another slice.
func (s *Scheduler) RunSlice(ctx context.Context, work func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	defer runtime.Gosched()
	return work()
}
