package shard

import (
	"github.com/epochstore/epochstore/internal/object"
)

//msgp:tuple Mark DirtyEntry Acknowledge

// The dirty list is a queue of objects in the order of their oldest unshipped
// change. It is cleared by cursor, in rounds: a worker claims every entry, then
// reads and offers the records, then acknowledges a prefix of the queue. A
// change to an object whose entry is claimed adds a new entry, because the
// offer may have been read already. An object therefore has at most two
// entries, and an acknowledgement costs one command however many it clears.

// Mark describes the oldest change that a dirty entry stands for.
type Mark struct {
	Version object.Version // Zero for an entry that MarkForCopy added.
	Time    int64          // Unix milliseconds; only for reporting the backlog's age.
}

// DirtyEntry names an object with unshipped changes. The changed registers are
// those that this cluster issued at or after Mark.Version.
type DirtyEntry struct {
	Position uint64
	Key      object.Key
	Mark     Mark
	Size     int64 // Of the unshipped content, within sizeTolerance.
}

// sizeTolerance is the change in an object's size below which its unclaimed
// entry is not rewritten. Size only feeds the backlog's byte count.
const sizeTolerance = 64 << 10

// markDirty records that change is about to be merged into row.
func (tx *transaction) markDirty(row *recordRow, change *object.Record, time int64) error {
	var size int64
	changesContent := change.Content.Version != object.Version{}
	if changesContent {
		size = change.Content.Size
	}
	if row.DirtyPosition < tx.state.Claimed {
		row.DirtyPosition = tx.state.Dirty.Tail
		return tx.enqueueDirty(DirtyEntry{Key: row.key, Mark: Mark{Version: tx.state.Version, Time: time}, Size: size})
	}
	if !changesContent || max(size, row.Record.Content.Size) <= sizeTolerance {
		return nil
	}
	return tx.resizeDirty(row.DirtyPosition, size)
}

// resizeDirty rewrites the page of the entry at position.
func (tx *transaction) resizeDirty(position uint64, size int64) error {
	page, start := &tx.buffers.dirtyPage, getPageStart(position)
	tx.savePage(page)
	entries, err := readQueue[DirtyEntry](tx.batch, prefixDirty, start, min(start+queuePageLength, tx.state.Dirty.Tail))
	if err != nil {
		return err
	}
	entry := &entries[position-start]
	tx.openAccount(entry.Mark.Version.Epoch).BacklogBytes += size - entry.Size
	entry.Size = size
	page.start, page.data = start, page.data[:0]
	for index := range entries {
		tx.appendToPage(page, &entries[index])
	}
	return nil
}

func (tx *transaction) enqueueDirty(entry DirtyEntry) error {
	if tx.state.Dirty.isEmpty() {
		tx.state.OldestDirty = entry.Mark
	}
	entry.Position = tx.state.Dirty.Tail
	account := tx.openAccount(entry.Mark.Version.Epoch)
	account.BacklogObjects++
	account.BacklogBytes += entry.Size
	return tx.enqueue(&tx.state.Dirty, &tx.buffers.dirtyPage, &entry)
}

// Acknowledge clears the claimed entries in [From, To). The peer has durably
// merged the record of each, as read after the claim, unless the entry is in
// Deferred. Once no claimed entry remains, it claims all the others. It has no
// effect unless From is the head of the list, and no result.
type Acknowledge struct {
	From, To uint64
	Deferred []DeferredEntry
	Tally    Tally // Of the entries that are not deferred.
}

func (a *Acknowledge) apply(tx *transaction) (any, error) {
	state := &tx.state
	if a.From != state.Dirty.Head || a.To < a.From || a.To > state.Claimed {
		return nil, nil
	}
	for index := range a.Deferred {
		tx.addDeferred(&a.Deferred[index])
	}
	tx.addTally(&a.Tally)
	tx.savePage(&tx.buffers.dirtyPage)
	tx.advanceQueue(&state.Dirty, prefixDirty, a.To)
	if a.To == state.Claimed {
		state.Claimed = state.Dirty.Tail
	}
	if a.To == a.From || state.Dirty.isEmpty() {
		return nil, nil
	}
	oldest, err := readQueue[DirtyEntry](tx.batch, prefixDirty, a.To, a.To+1)
	if err == nil {
		state.OldestDirty = oldest[0].Mark
	}
	return nil, err
}

// GetDirtyRange returns the positions that bound the dirty list: entries in
// [head, claimed) may be offered, and those in [claimed, tail) are unclaimed.
func (s *Shard) GetDirtyRange() (head, claimed, tail uint64) {
	state := s.published.Load()
	return state.Dirty.Head, state.Claimed, state.Dirty.Tail
}

// ListDirty returns the entries in [from, to). It may fail if some are acknowledged already.
func (s *Shard) ListDirty(from, to uint64) ([]DirtyEntry, error) {
	return readQueue[DirtyEntry](s.table.Load(), prefixDirty, from, to)
}
