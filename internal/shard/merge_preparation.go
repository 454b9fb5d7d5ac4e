package shard

import (
	"sync"

	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore evaluationBuffers

// PrefetchRows loads the rows that merge will read, so that users' commands do not wait for the disk behind
// it. It adds the results to the offers as hints, so that the followers need not read their disks.
func (s *Shard) PrefetchRows(merge *Merge) error {
	size := 0
	for index := range merge.Offers {
		size += rowkey.ObjectHeaderSize + len(merge.Offers[index].Key.Name)
	}
	rowKeys, free := make([][]byte, len(merge.Offers)), make([]byte, size)
	for index := range merge.Offers {
		rowKeys[index], merge.Offers[index].Hint = rowkey.AppendObject(free[:0], rowkey.PrefixRecord, merge.Offers[index].Key), nil
		free = free[len(rowKeys[index]):]
	}
	merge.HintIndex = s.published.Load().appliedIndex
	return s.table.Load().Prefetch(rowKeys, func(index int, hint []byte) {
		if merge.HasUnits {
			merge.Offers[index].Hint = hint
		}
	})
}

func (m *Merge) addHints(tx *transaction) {
	for index := range m.Offers {
		if offer := &m.Offers[index]; len(offer.Hint) > 0 {
			tx.batch.AddHint(tx.batch.MakeRecordKey(offer.Key), offer.Hint, m.HintIndex)
		}
	}
}

type evaluationBuffers struct {
	row  recordRow
	rows rowstore.BufferedReader
}

var evaluationPool = sync.Pool{New: func() any { return new(evaluationBuffers) }}

// EvaluateOffer returns the effect that an offer of merge would have on the
// applied state. A record only moves forward, so a register that it does not report as
// changed is settled for good, even on a replica that lags.
func (s *Shard) EvaluateOffer(merge *Merge, offer *Offer) (OfferEffect, error) {
	buffers, current := evaluationPool.Get().(*evaluationBuffers), s.published.Load()
	defer evaluationPool.Put(buffers)
	buffers.rows.Table = s.table.Load()
	effect, _, err := merge.evaluateOffer(view{rows: &buffers.rows, state: current}, s.ownsEpoch(current.Version.Epoch), &buffers.row, offer)
	return OfferEffect{Outcome: effect.Outcome, Changed: effect.Changed}, err
}

// IsFlushBehind reports whether further merges may stall all commands of the node until its index is flushed.
func (s *Shard) IsFlushBehind() bool { return s.table.Load().IsFlushBehind() }
