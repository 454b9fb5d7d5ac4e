package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// FindLatestHold describes the latest Hold that has a copy. Without one, it returns zero values.
func (s *Shard) FindLatestHold() (epoch object.Epoch, nextSequence uint64, hasEvicted bool) {
	for _, hold := range slices.Backward(s.ListHolds()) {
		if hold.CopyCount > 0 {
			return hold.Epoch, hold.NextSequence, hold.EvictedCount > 0
		}
	}
	return 0, 0, false
}
