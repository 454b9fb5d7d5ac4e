package shard

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:vartuple feedClock
//msgp:ignore feedSet openFeed

// Each command that changes the records of a bucket with a feed stores one page of entries. Replicas
// apply commands in different batches, so a page that spanned commands would differ between them.

// feedClock holds the versions from which the vectors of all feeds are derived.
type feedClock struct {
	// HighestOffered is at or above the versions of the other cluster's writes that were offered from release.VersionSettledKeys on.
	HighestOffered object.Version
	// PeerShipped is a version through which the shard has merged all of them.
	PeerShipped object.Version
}

// feedSet holds the feeds of a replica.
type feedSet struct {
	// Only Load, Apply and Publish use these.
	open     map[object.BucketID]*openFeed
	appended []*openFeed // By the current command.
	changed  []*openFeed // By the current batch.
	previous recordRow
	// commandEntries holds one element per record that the current command has changed, and commandIndexes its index.
	commandEntries []commandEntry
	commandIndexes map[object.Key]int
	// versionBeforeCommand is state.Version at the end of the previous command.
	versionBeforeCommand object.Version

	mutex     sync.Mutex
	published map[object.BucketID]feed.State
	tailSeen  feed.Vector
	signals   map[object.BucketID]chan struct{} // Each is closed at the next change of its feed.
	observers map[*FeedObserver]struct{}
}

type openFeed struct {
	feed.State
	entries    []byte // Of the current command.
	entryCount uint64
	isChanged  bool
}

func makeFeedPageKey(buffer []byte, bucket object.BucketID, end uint64) []byte {
	return binary.BigEndian.AppendUint64(appendPositionKey(buffer, prefixFeedPage, uint64(bucket)), end)
}

// appendToFeed must precede the storing of record in row. It adds an entry if that changes what requests see.
func (tx *transaction) appendToFeed(row *recordRow, record *object.Record) error {
	if len(tx.feeds.open) == 0 {
		return nil
	}
	target := tx.feeds.open[row.key.GetBucketID()]
	if target == nil || target.IsStopped {
		return nil
	}
	if tx.extendWithholding(target); !tx.isFeedRecord(row, record) {
		return nil
	}
	var entry feed.Entry
	if record.Content.Version != row.storedVersion {
		entry = feed.NewEntry(row.key, record)
	} else {
		// row.Record may be record itself, and may lack the derived edits and the purges that readers saw.
		previous := &tx.feeds.previous
		if err := previous.load(tx.getView(), row.key); err != nil || previous.Record.Content.Version != record.Content.Version {
			return err
		}
		var isChanged bool
		if entry, isChanged = feed.DescribeEdit(row.key, &previous.Record, record); !isChanged {
			return nil
		}
	}
	entry.Origin, _ = tx.describeCommand()
	if !target.CombinesEntries {
		tx.appendFeedEntry(target, entry)
		return nil
	}
	tx.feeds.combineEntry(target, &entry)
	return tx.erasePurgedDelete(row, &entry)
}

func (tx *transaction) appendFeedEntry(target *openFeed, entry feed.Entry) {
	if entry.Owner == target.Owner {
		entry.Owner = ""
	}
	if target.entryCount++; target.entryCount == 1 {
		tx.feeds.appended = append(tx.feeds.appended, target)
	}
	if entry.Kind == feed.KindPurge {
		target.PurgeEnd = target.Tail + target.entryCount
	}
	target.entries = codec.Append(target.entries, &entry)
}

// isFeedRecord reports whether consumers learn of record.
func (tx *transaction) isFeedRecord(row *recordRow, record *object.Record) bool {
	if !row.key.IsObjectOrVersion() || record.IsVisible() {
		return row.key.IsObjectOrVersion() || row.key.GetNamespace() == object.NamespacePrefixes
	}
	switch command := tx.command.(type) {
	case *SweepPrefixes: // The purge has its own entry.
		return false
	case *Write:
		if command.Operation == OperationEdit && !row.exists { // Of a key that has yet to drain.
			return false
		}
	}
	return !row.key.IsVersion() || !record.Content.Flags.MayCoverVersions() // See recordNullRemoval.
}

// describeCommand returns the origin of the current command's entries, and its time in Unix milliseconds.
func (tx *transaction) describeCommand() (feed.Origin, int64) {
	switch command := tx.command.(type) {
	case *Write:
		return feed.OriginClient, command.Time
	case *ExpireObjects:
		return feed.OriginLifecycle, command.Time
	case *Merge:
		if tx.holdsEpoch() {
			return feed.OriginDrain, max(command.Time, command.ReceivedAt)
		}
		return feed.OriginReplication, command.Time
	case *ReleaseFeedEntries:
		return feed.OriginDrain, max(command.Time, tx.state.Dates.Latest)
	case *CollectTombstones:
		return feed.OriginReplication, command.Time
	}
	return feed.OriginReplication, tx.state.Dates.Latest
}

// saveFeedPages ends a command.
func (tx *transaction) saveFeedPages() error {
	if err := tx.appendCommandEntries(); err != nil {
		return err
	}
	if merge, isMerge := tx.command.(*Merge); isMerge && merge.StoresCeilings {
		tx.observeOffers(merge)
	}
	for _, target := range tx.feeds.appended {
		header := feed.PageHeader{
			Start: target.Tail, End: target.Tail + target.entryCount, EndBytes: target.TailBytes + uint64(len(target.entries)),
			Revision: tx.state.Revision, Seen: target.Withholding.LimitSeen(tx.getSeenVector(tx.feeds.versionBeforeCommand)), Highest: tx.getHighestVector(),
		}
		_, header.Time = tx.describeCommand()
		tx.storeFeedPage(target.Bucket, &header, target.entries)
		target.Tail, target.TailBytes = header.End, header.EndBytes
		target.entries, target.entryCount = target.entries[:0], 0
		tx.markFeedChanged(target)
	}
	tx.feeds.appended, tx.feeds.versionBeforeCommand = tx.feeds.appended[:0], tx.state.Version
	return nil
}

// observeOffers includes the offers that changed nothing or have no entry, because the effects of others can depend on them.
func (tx *transaction) observeOffers(merge *Merge) {
	highest := &tx.state.Feed.HighestOffered
	for index := range merge.Offers {
		for _, version := range merge.Offers[index].Record.GetVersions() {
			if version.After(*highest) && topology.GetOwner(version.Epoch) != tx.cluster {
				*highest = version
			}
		}
	}
}

func (tx *transaction) storeFeedPage(bucket object.BucketID, header *feed.PageHeader, entries []byte) {
	tx.buffers.key = makeFeedPageKey(tx.buffers.key[:0], bucket, header.End)
	tx.buffers.value = append(codec.Append(tx.buffers.value[:0], header), entries...)
	tx.batch.Set(tx.buffers.key, tx.buffers.value, rowstore.Body{})
}

// getHighestVector returns a vector at or above every write that the shard has applied.
func (s *Shard) getHighestVector() (highest feed.Vector) {
	highest.Raise(s.cluster.GetPeer(), s.state.Feed.HighestOffered)
	if version := s.state.Version; version.Sequence > 0 { // It has issued versions in the logged epoch.
		highest.Raise(s.cluster, version)
	} else {
		highest.Raise(s.cluster, object.Version{Epoch: version.Epoch}.GetPrevious())
	}
	return highest
}

// getSeenVector returns a vector through which the shard had applied every write when its own version was the given one.
func (s *Shard) getSeenVector(version object.Version) (seen feed.Vector) {
	seen.Raise(s.cluster.GetPeer(), s.state.Feed.PeerShipped)
	if s.ownsEpoch(version.Epoch) {
		seen.Raise(s.cluster, version)
	} else {
		seen.Raise(s.cluster, version.Epoch.GetEndVersion())
	}
	return seen
}

func (tx *transaction) markFeedChanged(target *openFeed) {
	if !target.isChanged {
		target.isChanged, tx.feeds.changed = true, append(tx.feeds.changed, target)
	}
}

func (f *openFeed) isRemoved() bool {
	return f.IsStopped && f.Head == f.Tail && !f.Withholding.IsActive()
}

// saveFeedStates ends a batch.
func (tx *transaction) saveFeedStates() {
	for _, changed := range tx.feeds.changed {
		if key := tx.makePositionKey(prefixFeedState, uint64(changed.Bucket)); changed.isRemoved() {
			tx.batch.Delete(key)
		} else {
			tx.setValue(key, &changed.State)
		}
	}
}

func (s *Shard) loadFeeds() error {
	feeds := &s.feeds
	feeds.open, feeds.changed, feeds.versionBeforeCommand = map[object.BucketID]*openFeed{}, nil, s.state.Version
	feeds.commandEntries, feeds.commandIndexes = nil, map[object.Key]int{}
	published := map[object.BucketID]feed.State{}
	err := scanValues(s.table.Load(), []byte{prefixFeedState}, []byte{prefixFeedState + 1}, func(_ []byte, stored *feed.State) bool {
		feeds.open[stored.Bucket], published[stored.Bucket] = &openFeed{State: *stored}, *stored
		return true
	})
	feeds.mutex.Lock()
	defer feeds.mutex.Unlock()
	feeds.published, feeds.tailSeen = published, s.getSeenVector(s.state.Version)
	return err
}

// publishFeeds must follow the publication of the state, so that no entry is read before its change.
func (s *Shard) publishFeeds() {
	feeds := &s.feeds
	if len(feeds.open) == 0 && len(feeds.changed) == 0 {
		return
	}
	feeds.mutex.Lock()
	defer feeds.mutex.Unlock()
	for _, changed := range feeds.changed {
		if changed.isChanged = false; changed.isRemoved() {
			delete(feeds.published, changed.Bucket)
		} else {
			feeds.published[changed.Bucket] = changed.State
		}
		if signal := feeds.signals[changed.Bucket]; signal != nil {
			close(signal)
			delete(feeds.signals, changed.Bucket)
		}
		for observer := range feeds.observers {
			(*observer)(changed.Bucket)
		}
	}
	feeds.changed, feeds.tailSeen = feeds.changed[:0], s.getSeenVector(s.state.Version)
}

// ListFeeds returns the state of each feed, in the order of their buckets.
func (s *Shard) ListFeeds() []feed.State {
	s.feeds.mutex.Lock()
	defer s.feeds.mutex.Unlock()
	states := make([]feed.State, 0, len(s.feeds.published))
	for _, bucket := range slices.Sorted(maps.Keys(s.feeds.published)) {
		states = append(states, s.feeds.published[bucket])
	}
	return states
}

// WatchFeed returns a channel that is closed at the next change of the feed of bucket.
func (s *Shard) WatchFeed(bucket object.BucketID) <-chan struct{} {
	s.feeds.mutex.Lock()
	defer s.feeds.mutex.Unlock()
	if s.feeds.signals == nil {
		s.feeds.signals = map[object.BucketID]chan struct{}{}
	}
	if s.feeds.signals[bucket] == nil {
		s.feeds.signals[bucket] = make(chan struct{})
	}
	return s.feeds.signals[bucket]
}

// OpenFeed returns the feed of bucket. Its ID is zero if the shard has none.
func (s *Shard) OpenFeed(bucket object.BucketID) feed.Log {
	s.feeds.mutex.Lock()
	defer s.feeds.mutex.Unlock()
	return feed.Log{State: s.feeds.published[bucket], TailSeen: s.feeds.tailSeen, ScanPages: func(from uint64, visit func(*feed.Page) bool) error {
		return scanFeedPages(s.table.Load(), bucket, from, visit)
	}}
}

// GetFeedPeerShipped returns the highest PeerShipped of the commands that the shard has applied.
func (s *Shard) GetFeedPeerShipped() object.Version { return s.published.Load().Feed.PeerShipped }
