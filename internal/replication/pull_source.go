package replication

import (
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// filterStepLength is the number of entries that are added to a filter in one scheduler slice.
const filterStepLength = 2048

// acceptPullRequest decodes payload, and returns once the shard shows its last change before the request's epoch.
func (w *worker) acceptPullRequest(ctx context.Context, payload []byte) (*pullRequest, error) {
	query := new(pullRequest)
	if _, err := query.UnmarshalMsg(payload); err != nil {
		return nil, err
	}
	if err := w.WaitForReadIndex(ctx); err != nil {
		return nil, err
	}
	if !w.mayOffer() {
		return nil, shardrpc.ErrUnavailable
	}
	return query, w.AdvanceEpoch(ctx, query.Epoch)
}

// serveFilter returns the filter of the objects in the backlog. A prefix tombstone changes keys
// that no filter can list, so it ships those before it replies.
func (w *worker) serveFilter(ctx context.Context, _ *header, payload []byte) (reply []byte, err error) {
	if _, err := w.acceptPullRequest(ctx, payload); err != nil {
		return nil, err
	}
	status, err := w.Shard.GetStatus()
	if err != nil {
		return nil, err
	}
	cursor, err := w.Shard.OpenBacklogCursor()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cursor.Close()) }()

	filter := newKeyFilter(status.BacklogObjects)
	var prefixes []object.Key
	addEntry := func(entry *shard.DirtyEntry) {
		switch {
		case entry.GetEpoch() == 0: // It stands for no change.
		case entry.Key.IsInUnit():
			hash := hashKey(entry.Key)
			filter.Add(hash[:])
		case entry.Key.GetNamespace() == object.NamespacePrefixes:
			prefixes = append(prefixes, entry.Key)
		}
	}
	for cursor.HasMore() {
		if err := w.options.Scheduler.RunSlice(ctx, func() error { return cursor.VisitEntries(filterStepLength, addEntry) }); err != nil {
			return nil, err
		}
		if len(prefixes) >= filterStepLength || (len(prefixes) > 0 && !cursor.HasMore()) {
			if err := w.offerPrefixTombstones(ctx, prefixes); err != nil {
				return nil, err
			}
			prefixes = nil
		}
	}
	return filter.MarshalBinary()
}

func (w *worker) offerPrefixTombstones(ctx context.Context, keys []object.Key) error {
	var merge shard.Merge
	for _, key := range keys {
		record, err := w.Shard.GetRecord(key)
		if err != nil {
			return err
		}
		if record != nil {
			merge.Offers = append(merge.Offers, shard.Offer{Key: key, Record: *record})
		}
	}
	_, err := w.sendOffers(ctx, request{lane: probeLane}, &merge, nil)
	return err
}

// servePull returns the unit of one object. The requested record comes first, with its inline body if the peer needs that. It takes
// no credit of the link. A needed body that it cannot attach moves to the front of the content pipeline.
func (w *worker) servePull(ctx context.Context, _ *header, payload []byte) ([]byte, error) {
	query, err := w.acceptPullRequest(ctx, payload)
	if err != nil {
		return nil, err
	}
	needsBody := func(record *object.Record) bool {
		version := record.Content.Version
		return record.Content.Size > 0 && (version.After(query.ContentVersion) || (query.Key.IsCurrentVersion() && version != query.ContentVersion))
	}
	unit, err := w.makeUnitQuery(maxUnitRows)
	if err != nil {
		return nil, err
	}
	record, body, err := w.Shard.ReadObject(ctx, query.Key, func(record *object.Record) bool {
		return needsBody(record) && (query.LargeBody == largeBodyAttached || record.Content.Size <= maxAttachedBodySize)
	})
	switch {
	case record == nil && err != nil:
		return nil, err
	case err != nil:
		body = nil
	}
	if record != nil && query.Key.IsCurrentVersion() {
		query.Key = query.Key.GetObjectKey().MakeVersionKey(record.GetVersionID())
	}
	if record != nil {
		unit.Offers = []shard.Offer{{Key: query.Key, Record: *record, HasBody: body != nil}}
		if body == nil && needsBody(record) && (query.LargeBody != largeBodyOmitted || !record.Content.IsInline()) {
			w.requestPromotion(query.Key, shard.PriorityUrgent)
		}
	}
	var merge shard.Merge
	unit.Key, unit.BacklogEnd = query.Key.GetObjectKey(), object.Version{}
	bodies, err := w.readUnit(&merge, unit, body)
	if err != nil {
		return nil, err
	}
	w.counters.bodyBytesSent.Add(uint64(len(body)))
	return w.encodeMerge(&merge, bodies...), nil
}
