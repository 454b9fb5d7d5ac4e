package gateway

import (
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/shard"
)

// sequencer issues the request IDs of one shard. It tracks the pending ones, so
// that the shard can discard the results of the others.
type sequencer struct {
	mutex   sync.Mutex
	next    shard.RequestID
	pending []uint64 // Sequences in ascending order.
}

// beginRequest returns a new ID, which stays pending until endRequest.
func (s *sequencer) beginRequest() shard.RequestID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := s.next
	s.next.Sequence++
	s.pending = append(s.pending, id.Sequence)
	id.OldestPending = s.pending[0]
	return id
}

// endRequest declares that id is never sent again.
func (s *sequencer) endRequest(id shard.RequestID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, _ := slices.BinarySearch(s.pending, id.Sequence)
	s.pending = slices.Delete(s.pending, index, index+1)
}
