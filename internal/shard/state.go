package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:tuple state

// state is the fixed-size part of a shard, rewritten with every batch.
type state struct {
	Version  object.Version // The logged epoch and the last sequence issued in it.
	Revision uint64

	Dirty         queue
	Floors        []versionFloor
	OldestDirty   Mark   // Of the entry at Dirty.Head, if there is one.
	DeferredCount uint64 // Entries that wait for their content to be shipped.
	Accounts      []Account

	Tombstones queue
	Stable     object.Version // No tombstone above it has been collected. It only rises.

	Copy CopyProgress
}

func newState() state {
	empty := queue{Head: 1, Tail: 1}
	return state{Dirty: empty, Tombstones: empty}
}

func (s *state) clone() *state {
	clone := *s
	clone.Accounts = slices.Clone(s.Accounts)
	clone.Floors = slices.Clone(s.Floors)
	return &clone
}

// observe records the epoch and catalog revision that a command carries.
func (s *state) observe(epoch object.Epoch, revision uint64) {
	if epoch > s.Version.Epoch {
		s.Version = object.Version{Epoch: epoch}
	}
	s.Revision = max(s.Revision, revision)
}

func (c *AdvanceEpoch) apply(tx *transaction) (any, error) {
	tx.state.observe(c.Epoch, 0)
	return nil, nil
}
