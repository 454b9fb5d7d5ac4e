package replication

import (
	"context"

	"github.com/epochstore/epochstore/internal/shard"
)

// shipEditSuccessors is shipObject for a key without a record. If that was a key edit which later ones have made redundant, it ships those.
func (w *worker) shipEditSuccessors(ctx context.Context, s *shipment) error {
	successors, err := w.Shard.ListEditSuccessors(s.key)
	if err != nil {
		return err
	}
	for _, successor := range successors {
		switch outcome, err := w.sendOffer(ctx, request{}, s, successor, nil); {
		case err != nil:
			return err
		case outcome == shard.OutcomeWaiting:
			return errWaiting
		case !outcome.IsSettled():
			return errContentRefused
		}
	}
	return nil
}
