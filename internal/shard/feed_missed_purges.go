package shard

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore MissedPurgeScan

// The feeds of a restored shard have no entry for a purge whose tombstone the peer had collected, so no feed.ErasureScan
// finds it. The purge history, which the peer's copy completes, still recognizes the names that it covers.

// missedPurgeStepLength is the number of entries that one step of a MissedPurgeScan reads.
const missedPurgeStepLength = 1024

// erasePurgedDelete replaces entry, which the current command has just combined, by a feed.KindLost if it names content that the peer has purged.
func (tx *transaction) erasePurgedDelete(row *recordRow, entry *feed.Entry) error {
	if _, isRestore := tx.command.(*ApplyCollectedDeletes); !isRestore || entry.Kind != feed.KindDelete {
		return nil
	}
	purge, _, err := findCollectedPurge(tx.batch, row.key.GetObjectKey())
	if purge.After(row.Record.Content.GetOrigin()) {
		tx.feeds.commandEntries[tx.feeds.commandIndexes[entry.Key]].isPurged = true
	}
	return err
}

// MissedPurgeScan finds the entries of a shard's feeds that a purge in its history covers.
type MissedPurgeScan struct {
	shard  *Shard
	purges map[uint64]object.Version // By hashPrefix.
	feeds  []feed.State              // Head is the next position to read.
}

// NewMissedPurgeScan returns a scan of the entries that exist now.
func (s *Shard) NewMissedPurgeScan() (*MissedPurgeScan, error) {
	scan := &MissedPurgeScan{shard: s, purges: map[uint64]object.Version{}, feeds: s.ListFeeds()}
	if len(scan.feeds) == 0 {
		return scan, nil
	}
	err := scanValues(s.table.Load(), []byte{prefixPurgeHistory}, []byte{prefixPurgeHistory + 1}, func(_ []byte, slot *purgeSlot) bool {
		scan.purges[slot.Hash] = object.MaxVersion(scan.purges[slot.Hash], slot.Version)
		return true
	})
	return scan, err
}

// PlanErasure returns the command for the next entries, which may have no positions, or nil at the end.
func (s *MissedPurgeScan) PlanErasure() (command *EraseFeedEntries, err error) {
	if len(s.feeds) == 0 || len(s.purges) == 0 {
		return nil, nil
	}
	state := &s.feeds[0]
	from, end := state.Head, min(state.Head+missedPurgeStepLength, state.Tail)
	command = &EraseFeedEntries{Bucket: state.Bucket, ID: s.shard.OpenFeed(state.Bucket).ID}
	scanError := scanFeedPages(s.shard.table.Load(), state.Bucket, from, func(page *feed.Page) bool {
		err = page.VisitEntries(from, func(position uint64, entry *feed.Entry) bool {
			if position < end && s.isPurged(entry) {
				command.Positions = append(command.Positions, position)
			}
			return position < end
		})
		return err == nil && page.End < end
	})
	if state.Head = end; end == state.Tail {
		s.feeds = s.feeds[1:]
	}
	return command, cmp.Or(err, scanError)
}

func (s *MissedPurgeScan) isPurged(entry *feed.Entry) bool {
	if entry.IsBlank() {
		return false
	}
	rowKey := makeRecordKey(entry.Key.GetObjectKey().MakePrefixKey())
	for length := objectKeyHeaderSize; length <= len(rowKey); length++ {
		if s.purges[xxhash.Sum64(rowKey[:length])].After(entry.Content.GetOrigin()) {
			return true
		}
	}
	return false
}
