package pull

import (
	"sync"

	"github.com/bits-and-blooms/bloom/v3"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/replication/peer"
)

const (
	// maxSettledKeys is the number of settled keys at which a new filter, which lacks the drained ones, is due.
	maxSettledKeys = 1 << 20
)

// staleKeySet holds the keys for which the peer may have changes that the shard lacks: those that match
// a filter of the peer's backlog and have not been settled since. It is safe for concurrent use.
type staleKeySet struct {
	mutex  sync.Mutex
	filter *bloom.BloomFilter // Nil until the first has arrived. Every key matches until then.
	// These are exact, because a false positive would hide a change.
	settled             map[peer.KeyHash]struct{}
	settledBeforeFilter map[peer.KeyHash]struct{}
}

func (s *staleKeySet) contains(key object.Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hash := peer.HashKey(key)
	if s.filter != nil && !s.filter.Test(hash[:]) {
		return false
	}
	_, isSettled := s.settled[hash]
	_, wasSettled := s.settledBeforeFilter[hash]
	return !isSettled && !wasSettled
}

func (s *staleKeySet) settleKey(hash peer.KeyHash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.settled == nil {
		s.settled = map[peer.KeyHash]struct{}{}
	}
	if len(s.settled) < 2*maxSettledKeys { // The bound holds even if no new filter arrives.
		s.settled[hash] = struct{}{}
	}
}

func (s *staleKeySet) needsFilter() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.filter == nil || len(s.settled) >= maxSettledKeys
}

func (s *staleKeySet) setFilter(filter *bloom.BloomFilter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.filter, s.settled, s.settledBeforeFilter = filter, nil, s.settled
}
