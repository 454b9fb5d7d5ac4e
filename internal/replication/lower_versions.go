package replication

import (
	"context"
	"errors"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// completeCorrections repeats, each with as many lower versions as the peer asks for, the corrections of an early batch that need
// no body and did not fit their offer. An early pass cannot defer an entry, so they would otherwise wait for every earlier new key.
func (w *worker) completeCorrections(ctx context.Context, batch *offerBatch) error {
	if batch.pass == passFinal {
		return nil
	}
	for index, entry := range batch.entries {
		if record := &batch.merge.Offers[index].Record; entry != nil && batch.outcomes[index].NeedsLowerVersions() && !needsBody(entry, record) {
			outcome, err := w.offerCorrection(ctx, entry.Key, record)
			if err != nil {
				return err
			}
			batch.outcomes[index] = outcome
		}
	}
	var err error
	batch.deferred = slices.DeleteFunc(batch.deferred, func(deferred shard.DeferredEntry) bool {
		entry := &deferred.Entry
		if err != nil || entry.Key == w.pins.getPinned(entry.Key.GetObjectKey()) {
			return false
		}
		// The content pipeline retries a record that cannot be read.
		record, readError := w.Shard.GetRecord(entry.Key)
		if readError != nil || record == nil || needsBody(entry, record) {
			return false
		}
		var outcome shard.Outcome
		if outcome, err = w.offerCorrection(ctx, entry.Key, record); err != nil {
			return false
		}
		batch.entries, batch.outcomes = append(batch.entries, entry), append(batch.outcomes, outcome)
		batch.merge.Offers = append(batch.merge.Offers, shard.Offer{Key: entry.Key, Record: *record})
		return true
	})
	return err
}

func needsBody(entry *shard.DirtyEntry, record *object.Record) bool {
	return !record.Content.Deleted && record.Content.Size > 0 && entry.FindChanges(record).Has(object.ContentRegister)
}

// offerCorrection offers record without a body, and returns the peer's final answer.
func (w *worker) offerCorrection(ctx context.Context, key object.Key, record *object.Record) (shard.Outcome, error) {
	throttle, release := w.unitThrottles.acquireThrottle(key)
	defer release()
	s := &shipment{key: key, priority: shard.PriorityUrgent, throttle: throttle}
	outcome, err := w.offerRecord(ctx, request{}, s, record, nil)
	if errors.Is(err, errWaiting) {
		return shard.OutcomeWaiting, nil
	}
	return outcome, err
}
