package shard

import (
	"errors"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple Erasure FinishErasure

// Erasure describes the latest FinishErasure of a shard.
type Erasure struct {
	Number    uint64 // Counts from 1.
	StartedAt int64  // Unix milliseconds.
}

// FinishErasure removes the object names that the shard's queues and state no longer need. The
// leader proposes it once it has trimmed the manifests, which it began at StartedAt. It has no result.
type FinishErasure struct {
	StartedAt int64 // Unix milliseconds.
}

func (c *FinishErasure) apply(tx *transaction) (any, error) {
	state := &tx.state
	state.Erasure = Erasure{Number: state.Erasure.Number + 1, StartedAt: c.StartedAt}
	if !state.Copy.IsScanning {
		state.Copy.NextKey = object.Key{}
	}
	isLogged := func(position uint64) bool { return state.isInDrainLog(position, position+1) }
	return nil, errors.Join(
		tx.buffers.dirty.ClearConsumed(state.Dirty, new(DirtyEntry), isLogged),
		tx.buffers.tombstones.ClearConsumed(state.Tombstones, new(tombstoneEntry), func(uint64) bool { return false }),
		tx.scheduleLegacyKeyExpiry(),
	)
}

// GetErasure returns the latest erasure that the replica has applied, or the zero Erasure.
func (s *Shard) GetErasure() Erasure { return s.published.Load().Erasure }
