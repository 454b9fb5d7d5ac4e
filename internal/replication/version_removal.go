package replication

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// findCurrentVersion returns the Offer.CurrentVersion for record, which has been read before.
func (w *worker) findCurrentVersion(key object.Key, record *object.Record) (*object.Version, error) {
	if !record.Content.Deleted || !w.isVersioned(key) {
		return nil, nil
	}
	current, err := w.getCurrentVersion(key.GetObjectKey())
	return &current.Version, err
}

func (w *worker) isVersioned(key object.Key) bool {
	if !key.IsObject() {
		return key.IsVersion()
	}
	bucket := w.options.GetConfiguration().FindBucketByID(key.Bucket)
	return bucket != nil && bucket.IsVersioned()
}

// getCurrentVersion returns the zero VersionInfo if the object has no version.
func (w *worker) getCurrentVersion(key object.Key) (object.VersionInfo, error) {
	record, err := w.Shard.GetRecord(key.MakeVersionKey(object.CurrentVersionID))
	if record == nil || !record.IsVisible() {
		return object.VersionInfo{}, err
	}
	return record.Content.GetVersionInfo(), nil
}

// shipRemoval ships the tombstone of the peer's current version. It first ships this shard's current version
// and the deletes between the two, so that the peer's reads move from one to the other in a single step.
func (w *worker) shipRemoval(ctx context.Context, s *shipment, tombstone *object.Record) (shard.Outcome, error) {
	key, removed := s.key.GetObjectKey(), tombstone.Content.Version
	if s.key.IsVersion() {
		removed = s.key.GetVersion()
	}
	current, err := w.shipCurrentVersion(ctx, key, s.priority)
	if err != nil {
		return 0, err
	}
	offers, err := w.Shard.ListDeletedVersions(key, current, removed)
	if err != nil {
		return 0, err
	}
	offers = slices.DeleteFunc(offers, func(offer shard.Offer) bool { return offer.Key == s.key })
	var outcomes []shard.Outcome
	for batch := range slices.Chunk(append(offers, shard.Offer{Key: s.key, Record: *tombstone}), batchLength) {
		if outcomes, err = w.sendOffers(ctx, request{readEpoch: s.readEpoch}, &shard.Merge{Offers: batch}, nil); err != nil {
			return 0, err
		}
	}
	return outcomes[len(outcomes)-1], nil
}

// shipCurrentVersion returns the version that it has shipped, or zero if the object has none.
func (w *worker) shipCurrentVersion(ctx context.Context, key object.Key, priority shard.Priority) (object.Version, error) {
	for {
		current, err := w.getCurrentVersion(key)
		if current.Version == (object.Version{}) {
			return object.Version{}, err
		}
		shipped, _, err := w.shipObject(ctx, &shipment{key: key.MakeVersionKey(current.GetID()), priority: priority})
		if err != nil || shipped != nil && shipped.IsVisible() {
			return current.Version, err
		}
	}
}
