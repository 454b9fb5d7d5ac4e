package shard

import (
	"cmp"
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple ChangeStamp DirtyEntry

// The dirty list is a queue of objects in the order of their oldest unshipped
// change. It is cleared by cursor, in rounds: a worker claims every entry, then
// reads and offers the records, then acknowledges a prefix of the queue. A
// change to an object whose entry is claimed adds a new entry, because the
// offer may have been read already. An object therefore has at most two
// entries per epoch, and one more for each Acknowledge.ClaimsAll, and an acknowledgement costs one command however many it clears.

// ChangeStamp describes the oldest change that a dirty entry stands for.
type ChangeStamp struct {
	Version object.Version // Zero for an entry that MarkForCopy added.
	Time    int64          // Unix milliseconds; only for reporting the backlog's age.
}

// DirtyEntry names an object with unshipped changes. The changed registers are
// those that this cluster issued at or after OldestChange.Version.
type DirtyEntry struct {
	Position     uint64
	Key          object.Key
	OldestChange ChangeStamp
	Size         int64 // Of the unshipped content, within sizeTolerance.
	// IsNew says that the oldest change created the object, so the peer shows nothing that the entry corrects.
	// It only orders the shipping, and needs release.VersionSettledKeys.
	IsNew bool
	// Content only feeds the drain report. It is ContentUnknown before release.VersionSettledKeys.
	Content ContentChange
}

// ContentChange says what the latest change of an entry's content did. Its values are part of the storage format.
type ContentChange uint8

// The values of DirtyEntry.Content.
const (
	ContentUnknown ContentChange = iota
	ContentPut                   // Also in an entry that has only edits.
	ContentDeleted               // By a tombstone or a delete marker.
)

// IsCorrection reports whether the peer may show a state that the entry's changes replace.
func (e *DirtyEntry) IsCorrection() bool { return !e.IsNew && e.GetEpoch() != 0 }

// AddsVersionOfSize reports true if the entry stands for the upload of a named version with a body of 1 to maxSize bytes, unless a later change has removed it.
func (e *DirtyEntry) AddsVersionOfSize(maxSize int64) bool {
	return e.Key.IsVersion() && e.Content == ContentPut && e.Size > 0 && e.Size <= maxSize
}

// sizeTolerance is the change in an object's size below which its unclaimed
// entry is not rewritten. Size only feeds the backlog's byte count.
const sizeTolerance = 64 << 10

// markDirty records that change is about to be merged into row.
func (tx *transaction) markDirty(row *recordRow, change *object.Record, time int64) error {
	namespace := row.key.GetNamespace()
	return tx.addDirtyChange(row, change, time, namespace == object.NamespaceUploads || namespace == object.NamespaceParts)
}

// addDirtyChange is markDirty. mayBeNew says that no other row holds a state that change replaces.
func (tx *transaction) addDirtyChange(row *recordRow, change *object.Record, time int64, mayBeNew bool) error {
	var size int64
	changesContent := change.Content.Version != object.Version{}
	if changesContent {
		size = change.Content.Size
	}
	var content ContentChange
	if tx.clusterVersion >= release.VersionSettledKeys {
		if content = ContentPut; changesContent && !change.HasContent() {
			content = ContentDeleted
		}
	}
	canCoalesce, err := tx.canCoalesceInto(row.DirtyPosition)
	if err != nil {
		return err
	}
	if !canCoalesce {
		row.DirtyPosition = tx.state.Dirty.Tail
		isNew := mayBeNew && !row.exists && changesContent && change.HasContent() && tx.clusterVersion >= release.VersionSettledKeys
		return tx.enqueueDirty(DirtyEntry{Key: row.key, OldestChange: ChangeStamp{Version: tx.state.Version, Time: time}, Size: size, IsNew: isNew, Content: content})
	}
	keepsContentChange := content == ContentUnknown || (content == ContentPut && row.Record.HasContent())
	if !changesContent || (keepsContentChange && max(size, row.Record.Content.Size) <= sizeTolerance) {
		return nil
	}
	return tx.updateDirty(row.DirtyPosition, size, content)
}

// canCoalesceInto reports whether the entry at position can stand for a new change. Each epoch needs its own
// entry, because drain logs and retained copies are per epoch. The record's versions do not show the
// entry's epoch: a prefix tombstone raises them without adding an entry.
func (tx *transaction) canCoalesceInto(position uint64) (bool, error) {
	state := &tx.state
	if position < state.Claimed {
		return false, nil
	}
	if tx.clusterVersion < release.VersionKeyUnits || state.OldestDirty.Version.Epoch == state.Version.Epoch {
		return true, nil
	}
	entry, err := tx.readDirtyEntry(position)
	return err == nil && entry.GetEpoch() == state.Version.Epoch, err
}

func (tx *transaction) readDirtyEntry(position uint64) (DirtyEntry, error) {
	tx.savePage(&tx.buffers.dirtyPage)
	entries, err := readQueue[DirtyEntry](tx.batch, prefixDirty, position, position+1)
	if err != nil {
		return DirtyEntry{}, err
	}
	return entries[0], nil
}

// updateDirty rewrites the page of the entry at position. ContentUnknown keeps its Content.
func (tx *transaction) updateDirty(position uint64, size int64, content ContentChange) error {
	return tx.rewriteDirty(position, func(entry *DirtyEntry) {
		tx.getOrCreateCounters(entry.GetEpoch()).BacklogBytes += size - entry.Size
		entry.Size, entry.Content = size, cmp.Or(content, entry.Content)
	})
}

// rewriteDirty stores the entry at position after update has changed it. update must not read the batch.
func (tx *transaction) rewriteDirty(position uint64, update func(*DirtyEntry)) error {
	page, start := &tx.buffers.dirtyPage, getPageStart(position)
	tx.savePage(page)
	data, err := loadPage(tx.batch, tx.makePositionKey(prefixDirty, start))
	if err != nil {
		return err
	}
	rest := data
	for range position - start {
		_, rest = cutPageEntry(rest)
	}
	value, following := cutPageEntry(rest)
	if value == nil {
		return fmt.Errorf("queue %c at position %d: %w", prefixDirty, position, errQueueEntryMissing)
	}
	var entry DirtyEntry
	if err := decodeValue(tx.makePositionKey(prefixDirty, start), rowstore.Row{Value: value}, &entry); err != nil {
		return err
	}
	update(&entry)
	page.start, page.data = start, append(page.data[:0], data[:len(data)-len(rest)]...)
	tx.appendToPage(page, &entry)
	page.data = append(page.data, following...)
	return nil
}

func (tx *transaction) enqueueDirty(entry DirtyEntry) error {
	if tx.state.Dirty.isEmpty() {
		tx.state.OldestDirty = entry.OldestChange
	}
	entry.Position = tx.state.Dirty.Tail
	if tx.state.TrailingCount++; entry.IsCorrection() {
		tx.state.TrailingCount = 0
	}
	counters := tx.getOrCreateCounters(entry.GetEpoch())
	counters.BacklogObjects++
	counters.BacklogBytes += entry.Size
	return tx.enqueueEntry(&tx.state.Dirty, &tx.buffers.dirtyPage, &entry)
}

// GetDirtyRange returns the positions that bound the dirty list: entries in
// [head, claimed) may be offered, and those in [claimed, tail) are unclaimed.
func (s *Shard) GetDirtyRange() (head, claimed, tail uint64) {
	state := s.published.Load()
	return state.Dirty.Head, state.Claimed, state.Dirty.Tail
}

// GetOldestDirty returns the oldest change of the entry at the head of the dirty list, which must not be empty.
func (s *Shard) GetOldestDirty() ChangeStamp { return s.published.Load().OldestDirty }

// GetCorrectedEnd returns the position below which the peer has answered every correction without an attached body.
func (s *Shard) GetCorrectedEnd() uint64 { return s.published.Load().getCorrectedEnd() }

func (s *state) getCorrectedEnd() uint64 { return max(s.Dirty.Head, s.CorrectedEnd) }

// ListDirty returns the entries in [from, to). It may fail if some are acknowledged already.
func (s *Shard) ListDirty(from, to uint64) ([]DirtyEntry, error) {
	return readQueue[DirtyEntry](s.table.Load(), prefixDirty, from, to)
}
