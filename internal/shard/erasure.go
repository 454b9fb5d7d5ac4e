package shard

import (
	"encoding/binary"
	"errors"

	"github.com/tinylib/msgp/msgp"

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
		tx.clearConsumedEntries(state.Dirty, &tx.buffers.dirtyPage, new(DirtyEntry), isLogged),
		tx.clearConsumedEntries(state.Tombstones, &tx.buffers.tombstonePage, new(tombstoneEntry), func(uint64) bool { return false }),
		tx.scheduleLegacyKeyExpiry(),
	)
}

// clearConsumedEntries replaces the consumed entries in the first page of q by blank, unless isNeeded accepts their position.
func (tx *transaction) clearConsumedEntries(q queue, page *queuePage, blank msgp.Marshaler, isNeeded func(position uint64) bool) error {
	start := getPageStart(q.Head)
	if start == q.Head {
		return nil
	}
	tx.savePage(page)
	remaining, err := loadPage(tx.batch, tx.makePositionKey(page.prefix, start))
	if err != nil {
		return err
	}
	page.start, page.data = start, page.data[:0]
	for position := start; position < q.Head; position++ {
		var value []byte
		if value, remaining = cutPageEntry(remaining); isNeeded(position) {
			page.data = append(binary.AppendUvarint(page.data, uint64(len(value))), value...)
		} else {
			tx.appendToPage(page, blank)
		}
	}
	page.data = append(page.data, remaining...)
	tx.savePage(page)
	return nil
}

// GetErasure returns the latest erasure that the replica has applied, or the zero Erasure.
func (s *Shard) GetErasure() Erasure { return s.published.Load().Erasure }
