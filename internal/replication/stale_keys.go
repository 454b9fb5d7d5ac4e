package replication

import (
	"encoding/binary"
	"hash/maphash"
	"math"
	"sync"

	"github.com/bits-and-blooms/bloom/v3"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/object"
)

const (
	// filterBitsPerKey lets one in 2,000 other keys match. Each of those costs one needless pull.
	filterBitsPerKey = 16
	// maxFilterBits is 8 MiB, for 4 million keys in one shard. More keys raise the share that matches.
	maxFilterBits = 64 << 20
	// maxSettledKeys is the number of settled keys at which a new filter, which lacks the drained ones, is due.
	maxSettledKeys = 1 << 20
)

// keyHash identifies an object in both clusters. All records of its unit have the same.
type keyHash [8]byte

func hashKey(key object.Key) (hash keyHash) {
	key = key.GetObjectKey()
	binary.BigEndian.PutUint64(hash[:], xxh3.HashStringSeed(key.Name, uint64(key.Bucket)))
	return hash
}

// settledHash identifies an object within one process. keyHash cannot, because short names in different buckets often collide.
type settledHash uint64

var settledHashSeed = maphash.MakeSeed()

func makeSettledHash(key object.Key) settledHash {
	return settledHash(maphash.Comparable(settledHashSeed, key.GetObjectKey()))
}

// newKeyFilter returns an empty filter for keyCount values of keyHash.
func newKeyFilter(keyCount int64) *bloom.BloomFilter {
	keyCount = max(keyCount, 64)
	bitCount := min(keyCount*filterBitsPerKey, maxFilterBits)
	return bloom.New(uint(bitCount), uint(math.Ln2*float64(bitCount)/float64(keyCount)))
}

// staleKeySet holds the keys for which the peer may have changes that the shard lacks: those that match
// a filter of the peer's backlog and have not been settled since. It is safe for concurrent use.
type staleKeySet struct {
	mutex  sync.Mutex
	filter *bloom.BloomFilter // Nil until the first has arrived. Every key matches until then.
	// These are not Bloom filters, because a false positive would hide a change.
	settled             map[settledHash]struct{}
	settledBeforeFilter map[settledHash]struct{}
}

func (s *staleKeySet) contains(key object.Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if filterHash := hashKey(key); s.filter != nil && !s.filter.Test(filterHash[:]) {
		return false
	}
	hash := makeSettledHash(key)
	_, isSettled := s.settled[hash]
	_, wasSettled := s.settledBeforeFilter[hash]
	return !isSettled && !wasSettled
}

func (s *staleKeySet) settleKey(hash settledHash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.settled == nil {
		s.settled = map[settledHash]struct{}{}
	}
	if len(s.settled) < 2*maxSettledKeys { // The bound holds even if no new filter arrives.
		s.settled[hash] = struct{}{}
	}
}

func (s *staleKeySet) hasFilter() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.filter != nil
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
