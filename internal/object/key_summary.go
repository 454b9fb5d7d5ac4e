package object

import (
	"maps"
	"slices"
)

//msgp:ignore KeySummary

// These bound the size of a KeySummary, which node reports and the control configuration carry.
const (
	MaxSummaryBucketCount = 1024
	MaxSummaryHashCount   = 1024
)

// KeySummary is a superset of some objects. It holds hashes of their names, so it reveals and retains no name.
type KeySummary struct {
	// Buckets holds the sorted name hashes of each bucket. An empty list stands for every object of the bucket.
	Buckets map[BucketID][]uint32 `json:"buckets,omitempty"`
	// HashCount is the total length of those lists.
	HashCount int `json:"hash_count,omitempty"`
}

// HashName returns the hash under which a KeySummary holds the object called name. It is part of the storage format.
func HashName(name string) uint32 { return ComputeCRC([]byte(name)) }

// AddKey adds the object that key belongs to. A prefix tombstone adds its whole bucket.
func (s *KeySummary) AddKey(key Key) {
	if objectKey := key.GetObjectKey(); key.GetNamespace() == NamespacePrefixes {
		s.setHashes(objectKey.Bucket, nil)
	} else {
		s.addHash(objectKey.Bucket, HashName(objectKey.Name))
	}
}

// AddSummary adds the objects of other. The result does not depend on the order of map iteration.
func (s *KeySummary) AddSummary(other KeySummary) {
	for _, bucket := range slices.Sorted(maps.Keys(other.Buckets)) {
		if len(other.Buckets[bucket]) == 0 {
			s.setHashes(bucket, nil)
		}
		for _, hash := range other.Buckets[bucket] {
			s.addHash(bucket, hash)
		}
	}
}

// IsOversized reports whether s has more than MaxSummaryBucketCount buckets.
func (s *KeySummary) IsOversized() bool { return len(s.Buckets) > MaxSummaryBucketCount }

// ContainsBucket reports whether s may contain an object of bucket.
func (s *KeySummary) ContainsBucket(bucket BucketID) bool {
	_, found := s.Buckets[bucket]
	return found
}

// ContainsWholeBucket reports whether s contains every object of bucket.
func (s *KeySummary) ContainsWholeBucket(bucket BucketID) bool {
	return s.ContainsBucket(bucket) && len(s.Buckets[bucket]) == 0
}

// addHash adds the whole bucket if hash would exceed MaxSummaryHashCount.
func (s *KeySummary) addHash(bucket BucketID, hash uint32) {
	index, found := slices.BinarySearch(s.Buckets[bucket], hash)
	switch {
	case found || s.ContainsWholeBucket(bucket):
	case s.HashCount >= MaxSummaryHashCount:
		s.setHashes(bucket, nil)
	default:
		s.setHashes(bucket, slices.Insert(s.Buckets[bucket], index, hash))
	}
}

func (s *KeySummary) setHashes(bucket BucketID, hashes []uint32) {
	if s.Buckets == nil {
		s.Buckets = map[BucketID][]uint32{}
	}
	s.HashCount += len(hashes) - len(s.Buckets[bucket])
	s.Buckets[bucket] = hashes
}

//msgp:ignore BacklogSummary

// BacklogSummary states that the peer has merged every change of the epochs up to Through, except those to Keys.
// Those epochs have ended, so it stays true. It is immutable once published.
type BacklogSummary struct {
	Through Epoch      `json:"through"`
	Keys    KeySummary `json:"keys"`
	// PeerIncarnation is set in the summary of one shard. Keys includes every record that the copy to that incarnation has yet to ship.
	PeerIncarnation uint64 `json:"peer_incarnation,omitempty"`
}
