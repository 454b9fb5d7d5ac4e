package replication

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/shard"
)

// proposeRows is proposeMerge with a shard.MergeRows. The units that it does not store follow in an ordinary merge.
func (w *worker) proposeRows(ctx context.Context, batch *receivedBatch) (any, error) {
	merge := batch.merge
	if merge.IsPull || merge.ReceivedAt == 0 || merge.Epoch > w.Shard.GetEpoch() || slices.ContainsFunc(merge.Offers, func(offer shard.Offer) bool { return !offer.Key.IsInUnit() }) {
		return w.proposeMerge(ctx, batch)
	}
	var prepared *shard.PreparedMerge
	result, err := w.Group.CommitWhenAdmitted(ctx, w.Term, func() (_ []byte, err error) {
		bodies := slices.Concat(batch.bodies...)
		if prepared, err = w.Shard.PrepareMerge(merge, bodies); err != nil {
			return nil, err
		}
		return shard.EncodeCommand(&prepared.Command, bodies), nil
	})
	if err != nil {
		return nil, err
	}
	remaining, indexes := prepared.SelectRemaining(merge, result)
	if len(indexes) == 0 {
		return prepared.Outcomes, nil
	}
	repeated := &receivedBatch{merge: remaining}
	for _, index := range indexes {
		if len(batch.bodies) > 0 {
			repeated.bodies = append(repeated.bodies, batch.bodies[index])
		}
	}
	if result, err = w.proposeMerge(ctx, repeated); err != nil {
		return nil, err
	}
	for offset, outcome := range result.([]shard.Outcome) {
		prepared.Outcomes[indexes[offset]] = outcome
	}
	return prepared.Outcomes, nil
}
