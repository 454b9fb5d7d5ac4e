package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple SetFeed AdvanceFeeds TrimFeed EraseFeedEntries RecordDelivery

// SetFeed starts or stops the feed of a bucket. It has no effect if the shard has a feed with a higher ID, and no result.
type SetFeed struct {
	Bucket    object.BucketID
	ID        uint64
	IsStopped bool
	Owner     object.UserID // Of the bucket.
	// DrainedThrough and Revision are those of the proposer's configuration.
	DrainedThrough object.Epoch
	Revision       uint64
	// CombinesEntries sets that field of feed.State, also for a feed that has started.
	CombinesEntries bool
}

// AdvanceFeeds records a shipped version that the peer has reported. It has no result.
type AdvanceFeeds struct {
	PeerShipped object.Version
}

// TrimFeed deletes the pages of a feed that end at or before position End. It has no result.
type TrimFeed struct {
	Bucket object.BucketID
	End    uint64
}

// EraseFeedEntries blanks the entries at Positions, which are in ascending order. It has no result.
type EraseFeedEntries struct {
	Bucket    object.BucketID
	ID        uint64
	Positions []uint64
	ErasedEnd uint64 // See feed.State. Only the last command of a scan sets it.
	// LacksPurge says that the feed may have no entry for the purge. A removal then becomes a feed.KindLost.
	LacksPurge bool
}

// RecordDelivery stores the progress of a notification target in the feed with the given ID. It has no result.
type RecordDelivery struct {
	Bucket   object.BucketID
	ID       uint64
	Delivery feed.Delivery
}

// GetClusterVersion implements release.VersionedCommand.
func (*RecordDelivery) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

// GetClusterVersion implements release.VersionedCommand.
func (c *SetFeed) GetClusterVersion() release.ClusterVersion {
	if c.CombinesEntries {
		return release.VersionRecoveryRules
	}
	return release.VersionSettledKeys
}

// GetClusterVersion implements release.VersionedCommand.
func (*AdvanceFeeds) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

// GetClusterVersion implements release.VersionedCommand.
func (*TrimFeed) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

// GetClusterVersion implements release.VersionedCommand.
func (c *EraseFeedEntries) GetClusterVersion() release.ClusterVersion {
	if c.LacksPurge {
		return release.VersionRecoveryRules
	}
	return release.VersionSettledKeys
}

func (c *SetFeed) apply(tx *transaction) (any, error) {
	target := tx.feeds.open[c.Bucket]
	switch {
	case target != nil && c.ID < target.ID, target == nil && c.IsStopped:
		return nil, nil
	case target == nil:
		target = &openFeed{State: feed.State{Bucket: c.Bucket, Owner: c.Owner}}
		tx.feeds.open[c.Bucket] = target
	}
	if c.ID > target.ID {
		target.ID, target.IsStopped, target.Start, target.Floor, target.Deliveries = c.ID, false, target.Tail, tx.getHighestVector(), nil
		target.FloorRevision = tx.state.Revision
	}
	tx.state.observeEpochAndRevision(0, c.Revision)
	tx.raisePeerShipped(c.DrainedThrough.GetEndVersion())
	target.IsStopped, target.CombinesEntries = target.IsStopped || c.IsStopped, target.CombinesEntries || c.CombinesEntries
	tx.finishFeedCommand(target)
	return nil, nil
}

func (tx *transaction) finishFeedCommand(target *openFeed) {
	if tx.markFeedChanged(target); target.isRemoved() {
		delete(tx.feeds.open, target.Bucket)
	}
}

func (tx *transaction) raisePeerShipped(version object.Version) {
	tx.state.Feed.PeerShipped = object.MaxVersion(tx.state.Feed.PeerShipped, version)
}

func (c *AdvanceFeeds) apply(tx *transaction) (any, error) {
	tx.raisePeerShipped(c.PeerShipped)
	return nil, nil
}

func (c *RecordDelivery) apply(tx *transaction) (any, error) {
	if target := tx.feeds.open[c.Bucket]; target != nil && target.ID == c.ID {
		target.RecordDelivery(c.Delivery)
		tx.finishFeedCommand(target)
	}
	return nil, nil
}

// MayHaveDerivedEdits reports whether some record may show a key edit whose target is not final.
func (s *Shard) MayHaveDerivedEdits() bool { return s.published.Load().mayHaveSentinels() }

func (c *TrimFeed) apply(tx *transaction) (any, error) {
	target := tx.feeds.open[c.Bucket]
	if target == nil {
		return nil, nil
	}
	var trimmed []feed.PageHeader
	err := scanFeedPages(tx.batch, c.Bucket, target.Head, func(page *feed.Page) bool {
		if page.End <= c.End {
			trimmed = append(trimmed, page.PageHeader)
		}
		return page.End < c.End
	})
	for _, page := range trimmed {
		tx.buffers.key = makeFeedPageKey(tx.buffers.key[:0], c.Bucket, page.End)
		tx.batch.Delete(tx.buffers.key)
		if target.Head, target.HeadBytes = page.End, page.EndBytes; page.End > target.Start {
			target.Floor, target.FloorRevision = page.Highest, page.Revision
		}
	}
	tx.finishFeedCommand(target)
	return nil, err
}

func (c *EraseFeedEntries) apply(tx *transaction) (any, error) {
	target := tx.feeds.open[c.Bucket]
	if target == nil || target.ID != c.ID {
		return nil, nil
	}
	for positions := c.Positions; len(positions) > 0; {
		var page feed.Page
		err := scanFeedPages(tx.batch, c.Bucket, positions[0], func(found *feed.Page) bool {
			page = feed.Page{PageHeader: found.PageHeader, Entries: bytes.Clone(found.Entries)}
			return false
		})
		if err != nil || page.End == 0 {
			return nil, err
		}
		var entries []byte
		err = page.VisitEntries(page.Start, func(position uint64, entry *feed.Entry) bool {
			if _, isErased := slices.BinarySearch(positions, position); isErased {
				isRemoval := entry.Kind == feed.KindDelete || entry.Kind == feed.KindPurge
				if *entry = (feed.Entry{}); c.LacksPurge && isRemoval {
					entry.Kind = feed.KindLost
				}
			}
			entries = codec.Append(entries, entry)
			return true
		})
		if err != nil {
			return nil, err
		}
		tx.storeFeedPage(c.Bucket, &page.PageHeader, entries)
		erasedCount, _ := slices.BinarySearch(positions, page.End)
		positions = positions[erasedCount:]
	}
	target.ErasedEnd = max(target.ErasedEnd, min(c.ErasedEnd, target.Tail))
	tx.finishFeedCommand(target)
	return nil, nil
}

func (c *EraseFeedEntries) validate(int64) error {
	if !slices.IsSorted(c.Positions) {
		return errors.New("its positions are not in ascending order")
	}
	return nil
}

// scanFeedPages implements feed.Log.ScanPages.
func scanFeedPages(rows rowReader, bucket object.BucketID, from uint64, visit func(*feed.Page) bool) (err error) {
	iterator, err := rows.NewIterator(makeFeedPageKey(nil, bucket, max(from, from+1)), makeFeedPageKey(nil, bucket+1, 0))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		page, err := feed.DecodePage(iterator.Row().Value)
		if err != nil {
			return fmt.Errorf("decode row %q: %w", iterator.Key(), err)
		}
		if !visit(&page) {
			break
		}
	}
	return nil
}
