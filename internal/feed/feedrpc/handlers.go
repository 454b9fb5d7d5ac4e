package feedrpc

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// waitTimeout is below the delay after which a shardrpc.Router probes for another leader.
const waitTimeout = 300 * time.Millisecond

func (s *Service) handleRead(request shardrpc.Request) error {
	var query feed.Query
	if _, err := query.UnmarshalMsg(request.Payload); err != nil {
		return fmt.Errorf("decode the query of a feed: %w", err)
	}
	batch, err := ReadBatch(request.Shard, &query)
	if err != nil {
		return err
	}
	return s.sendChanges(request, batch.Changes, codec.Encode(&batch))
}

// sendChanges sends reply, which holds changes, once the caller's cluster can read them.
func (s *Service) sendChanges(request shardrpc.Request, changes []feed.Change, reply []byte) error {
	return s.options.Server.ReplyToRead(request, func(yield func(object.Key) bool) {
		for index := range changes {
			if !yield(changes[index].Entry.Key) {
				return
			}
		}
	}, reply)
}

// ReadBatch answers query from the applied state of replica.
func ReadBatch(replica *shard.Shard, query *feed.Query) (batch feed.Batch, err error) {
	switch log := replica.OpenFeed(query.Bucket); {
	case log.ID > query.FeedID, log.ID == query.FeedID && log.IsStopped:
		return batch, fmt.Errorf("feed %d has been disabled", query.FeedID)
	case log.ID < query.FeedID: // The router repeats the request until updateFeeds has run.
		return batch, shardrpc.ErrUnavailable
	default:
		batch, err = log.ReadBatch(query)
	}
	if err == nil && query.IsVersioned {
		batch.Changes, err = markCurrentVersions(replica, batch.Changes)
	}
	if err == nil {
		err = limitGrants(replica, batch.Changes)
	}
	batch.Revision = replica.GetRevision()
	return batch, err
}

func limitGrants(replica *shard.Shard, changes []feed.Change) (err error) {
	for index := 0; index < len(changes) && err == nil; index++ {
		err = replica.LimitEntryGrants(&changes[index].Entry)
	}
	return err
}

// markCurrentVersions sets IsLatest. The version that a delete uncovers has no entry, so it adds one.
// A key's last entry is read after that key's last change, so a consumer of only the latest versions ends with the current one.
func markCurrentVersions(replica *shard.Shard, changes []feed.Change) (marked []feed.Change, err error) {
	marked = slices.Grow(marked, len(changes))
	currentRecords := map[object.Key]*object.Record{}
	for _, change := range changes {
		if change.Entry.Kind == feed.KindPurge {
			marked = append(marked, change)
			continue
		}
		key := change.Entry.Key.GetObjectKey()
		current, isKnown := currentRecords[key]
		if !isKnown {
			if current, err = replica.GetRecord(key.MakeVersionKey(object.CurrentVersionID)); err != nil {
				return nil, err
			}
			currentRecords[key] = current
		}
		hasVersion, isDelete := current != nil && current.IsVisible(), change.Entry.Kind == feed.KindDelete
		change.IsLatest = (hasVersion && !isDelete && current.Content.Version == change.Entry.Content.Version) || (!hasVersion && isDelete)
		if marked = append(marked, change); hasVersion && isDelete {
			uncovered, err := replica.FindReportedState(feed.NewEntry(key.MakeVersionKey(current.GetVersionID()), current))
			if err != nil {
				return nil, err
			}
			if uncovered != nil {
				uncovered.Kind, uncovered.Origin, uncovered.Changed = feed.KindCurrent, change.Entry.Origin, 0
				marked = append(marked, feed.Change{Entry: *uncovered, Time: change.Time, Revision: change.Revision, IsLatest: true})
			}
		}
	}
	return marked, nil
}

// handleWait replies once the feed has an entry at the query's position, or after waitTimeout.
func handleWait(request shardrpc.Request) {
	var query feed.Query
	if _, err := query.UnmarshalMsg(request.Payload); err != nil {
		request.ReplyError(fmt.Errorf("decode the query of a feed: %w", err))
		return
	}
	go func() {
		var batch feed.Batch
		defer func() { request.Reply(codec.Encode(&batch)) }()
		for timeout := time.After(waitTimeout); ; {
			changed := request.Shard.WatchFeed(query.Bucket)
			if tail := request.Shard.OpenFeed(query.Bucket).Tail; tail > query.Position.Index {
				batch.LagCount = tail - query.Position.Index
				return
			}
			select {
			case <-changed:
			case <-timeout:
				return
			}
		}
	}()
}

func (s *Service) handleReadInventory(request shardrpc.Request) error {
	var query feed.InventoryQuery
	if _, err := query.UnmarshalMsg(request.Payload); err != nil {
		return fmt.Errorf("decode the query of an inventory: %w", err)
	}
	batch, err := readInventory(request.Shard, &query)
	if err != nil {
		return err
	}
	return s.sendChanges(request, batch.Changes, codec.Encode(&batch))
}

func readInventory(replica *shard.Shard, query *feed.InventoryQuery) (batch feed.InventoryBatch, err error) {
	versions, err := replica.NewVersionCursor(object.Key{Bucket: query.Bucket, Name: query.Prefix})
	if err != nil {
		return batch, err
	}
	from := query.From
	isValid, after := versions.Seek(object.Key{Bucket: query.Bucket, Name: max(from.Name, query.Prefix)}), object.VersionID{Version: from.Version, Source: from.Source}
	if isValid && versions.Record != nil && versions.Key.Name == from.Name && after != (object.VersionID{}) && after.Compare(versions.Record.GetPosition()) <= 0 {
		isValid = versions.SkipThrough(after)
	}
	for byteCount := 0; isValid && err == nil; isValid = versions.Next() {
		record := versions.Record
		if batch.Next = (feed.InventoryPosition{Name: versions.Key.Name}); record == nil { // It has skipped many deleted records.
			break
		}
		key := versions.Key.MakeVersionKey(record.GetVersionID())
		change := feed.Change{Entry: new(feed.NewEntry(key, record)).Clone(), IsLatest: versions.IsLatest}
		entry := &change.Entry
		entry.Kind = feed.KindInventory
		change.ShippedIncarnation, err = replica.FindShippedIncarnation(key, record)
		batch.Changes, batch.Next.Version, batch.Next.Source = append(batch.Changes, change), entry.Content.Version, entry.Content.Source
		if byteCount += entry.Msgsize(); len(batch.Changes) >= query.MaxCount || byteCount >= query.MaxBytes {
			break
		}
	}
	if !isValid {
		batch.Next = feed.InventoryPosition{}
	}
	batch.Revision = replica.GetRevision()
	return batch, errors.Join(err, versions.Close(), limitGrants(replica, batch.Changes))
}
