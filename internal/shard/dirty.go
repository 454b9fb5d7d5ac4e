package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:tuple Mark DirtyEntry Acknowledge OfferedObject versionFloor

// The dirty list is a queue of objects in the order of their oldest unshipped
// change, with one entry per object. A worker reads and offers the records, and
// its acknowledgement names the version that it offered of each. Applying it
// clears each entry, and adds a new one for an object that has changed since.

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
	// Floor is set in a deferred entry. It is at or below every unshipped change
	// at this and all later positions.
	Floor object.Version
}

// versionFloor holds back the shipped version for entries that were added again,
// because their changes can be older than those of the entries before them.
type versionFloor struct {
	Version     object.Version
	EndPosition uint64 // The position after the last such entry.
}

// applyFloors returns the lowest of version and the floors of the dirty list.
func (s *state) applyFloors(version object.Version) object.Version {
	for _, floor := range s.Floors {
		version = object.MinVersion(version, floor.Version)
	}
	return version
}

// sizeTolerance is the change in an object's size below which its dirty
// entry is not rewritten. Size only feeds the backlog's byte count.
const sizeTolerance = 64 << 10

// markDirty records that change is about to be merged into row.
func (tx *transaction) markDirty(row *recordRow, change *object.Record, time int64) error {
	var size int64
	changesContent := change.Content.Version != object.Version{}
	if changesContent {
		size = change.Content.Size
	}
	if row.DirtyPosition < tx.state.Dirty.Head {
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

// Acknowledge clears one entry per element of Objects, starting at position From.
// It has no effect unless From is the head of the list, and no result.
type Acknowledge struct {
	From    uint64
	Objects []OfferedObject
	// ReadAfter is a version that the shard had reached, with all these entries
	// in its list, before the records were read.
	ReadAfter object.Version
	ReadTime  int64 // Unix milliseconds.
}

// OfferedObject says what became of one dirty entry. Unless IsDeferred is set,
// the peer has durably merged the object's record at Version.
type OfferedObject struct {
	Version    object.Version // The record's latest version; zero if it had no record.
	Settlement Settlement
	IsDeferred bool
	Priority   Priority
}

func (a *Acknowledge) apply(tx *transaction) (any, error) {
	state, to := &tx.state, a.From+uint64(len(a.Objects))
	if a.From != state.Dirty.Head || to == a.From || to > state.Dirty.Tail {
		return nil, nil
	}
	tx.savePage(&tx.buffers.dirtyPage)
	entries, err := readQueue[DirtyEntry](tx.batch, prefixDirty, a.From, to)
	if err != nil {
		return nil, err
	}
	var tally Tally
	previousTail := state.Dirty.Tail
	for index := range entries {
		entry, offered := &entries[index], &a.Objects[index]
		if offered.IsDeferred { // The content lane reads the record again.
			entry.Floor = state.applyFloors(entry.Mark.Version)
			tx.addDeferred(&DeferredEntry{Priority: offered.Priority, Entry: *entry})
			continue
		}
		tally.Add(entry, offered.Settlement)
		if err := tx.requeueIfChanged(entry, offered.Version, a.ReadTime); err != nil {
			return nil, err
		}
	}
	tx.addTally(&tally)
	tx.savePage(&tx.buffers.dirtyPage)
	tx.advanceQueue(&state.Dirty, prefixDirty, to)

	state.Floors = slices.DeleteFunc(state.Floors, func(floor versionFloor) bool { return floor.EndPosition <= to })
	if state.Dirty.Tail > previousTail {
		version := object.Version{Epoch: a.ReadAfter.Epoch, Sequence: a.ReadAfter.Sequence + 1}
		state.Floors = slices.DeleteFunc(state.Floors, func(floor versionFloor) bool { return floor.Version == version })
		state.Floors = append(state.Floors, versionFloor{Version: version, EndPosition: state.Dirty.Tail})
	}
	if state.Dirty.isEmpty() {
		return nil, nil
	}
	oldest, err := readQueue[DirtyEntry](tx.batch, prefixDirty, to, to+1)
	if err == nil {
		state.OldestDirty = oldest[0].Mark
	}
	return nil, err
}

// requeueIfChanged adds a new entry if this cluster has changed the object of entry
// after the version offered. An unchanged record is not rewritten: a DirtyPosition
// below the head of the list means that it is clean.
func (tx *transaction) requeueIfChanged(entry *DirtyEntry, offered object.Version, time int64) error {
	row, err := tx.loadRecord(entry.Key)
	if err != nil || row.DirtyPosition != entry.Position {
		return err
	}
	next := DirtyEntry{Key: entry.Key, Mark: Mark{Time: time}}
	for index, version := range row.Record.GetVersions() {
		if !version.After(offered) || topology.GetOwner(version.Epoch) != tx.cluster {
			continue
		}
		if next.Mark.Version == (object.Version{}) || next.Mark.Version.After(version) {
			next.Mark.Version = version
		}
		if object.Registers(1<<index) == object.ContentRegister {
			next.Size = row.Record.Content.Size
		}
	}
	if next.Mark.Version == (object.Version{}) {
		return nil
	}
	row.DirtyPosition = tx.state.Dirty.Tail
	tx.setRow(row.rowKey, &row.storedRecord, row.body)
	return tx.enqueueDirty(next)
}

// GetDirtyRange returns the positions [head, tail) of the dirty list, and the
// shard's version at that time.
func (s *Shard) GetDirtyRange() (head, tail uint64, version object.Version) {
	state := s.published.Load()
	return state.Dirty.Head, state.Dirty.Tail, state.Version
}

// ListDirty returns the entries in [from, to). It may fail if some are acknowledged already.
func (s *Shard) ListDirty(from, to uint64) ([]DirtyEntry, error) {
	return readQueue[DirtyEntry](s.table.Load(), prefixDirty, from, to)
}
