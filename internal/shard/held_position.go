package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// FindLatestHold returns the epoch and the NextSequence of the latest Hold that has a copy, or zeros.
func (s *Shard) FindLatestHold() (epoch object.Epoch, nextSequence uint64) {
	for _, hold := range slices.Backward(s.ListHolds()) {
		if hold.CopyCount > 0 {
			return hold.Epoch, hold.NextSequence
		}
	}
	return 0, 0
}
