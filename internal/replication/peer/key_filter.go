package peer

import (
	"encoding/binary"
	"math"

	"github.com/bits-and-blooms/bloom/v3"
	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/object"
)

const (
	// filterBitsPerKey lets one in 2,000 other keys match. Each of those costs one needless pull.
	filterBitsPerKey = 16
	// MaxFilterBits is 8 MiB, for 4 million keys in one shard. More keys raise the share that matches.
	MaxFilterBits = 64 << 20
)

// KeyHash identifies an object in both clusters. All records of its unit have the same.
type KeyHash [8]byte

// HashKey returns the KeyHash of the object that key belongs to.
func HashKey(key object.Key) (hash KeyHash) {
	key = key.GetObjectKey()
	binary.BigEndian.PutUint64(hash[:], xxh3.HashStringSeed(key.Name, uint64(key.Bucket)))
	return hash
}

// NewKeyFilter returns an empty filter for keyCount values of KeyHash.
func NewKeyFilter(keyCount int64) *bloom.BloomFilter {
	keyCount = max(keyCount, 64)
	bitCount := min(keyCount*filterBitsPerKey, MaxFilterBits)
	return bloom.New(uint(bitCount), uint(math.Ln2*float64(bitCount)/float64(keyCount)))
}
