package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple AcknowledgeEarly EarlyEntry
//msgp:ignore EarlyResults

// A long round ships its corrections before its new keys, and acknowledges them early: out of the
// order of the dirty list. Such an entry leaves the backlog's counters and is never offered again. But it
// stays in the list until an Acknowledge passes it, so the shipped version still follows Dirty.Head.

const (
	// earlyPageLength is the number of positions in one row of early results.
	earlyPageLength = 1024
	// emptyEarlyResult stores a zero EntryResult, because zero means none. No register is both applied and superseded.
	emptyEarlyResult = 0xff
)

// AcknowledgeEarly records the results of claimed entries whose records the peer has durably merged,
// as read after the claim. It ignores the entries that have a result already, and has no result itself.
type AcknowledgeEarly struct {
	Entries []EarlyEntry
	// CorrectedEnd, unless zero, says that the peer has answered every correction below it that has no attached body.
	CorrectedEnd uint64
}

// EarlyEntry is the result of the dirty entry at Position.
type EarlyEntry struct {
	Position uint64
	Epoch    object.Epoch // Of the entry, as is Size.
	Size     int64
	Result   EntryResult
	Offered  *object.Versions // Of the record that Result is about. It is nil unless a register is superseded.
}

// GetClusterVersion implements release.VersionedCommand.
func (*AcknowledgeEarly) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

// AddResult records a result of Shard.ComputeResult for the offer of record, which is nil if it has been collected.
func (a *AcknowledgeEarly) AddResult(entry *DirtyEntry, record *object.Record, result EntryResult) {
	early := EarlyEntry{Position: entry.Position, Epoch: entry.GetEpoch(), Size: entry.Size, Result: result}
	if result.Superseded != 0 {
		early.Offered = new(record.GetVersions())
	}
	a.Entries = append(a.Entries, early)
}

func (a *AcknowledgeEarly) validate(int64) error {
	for _, entry := range a.Entries {
		if result := entry.Result; result.Applied&result.Superseded != 0 || (result.Applied|result.Superseded)&^object.AllRegisters != 0 {
			return fmt.Errorf("the result %+v of position %d is invalid", result, entry.Position)
		}
	}
	return nil
}

func (a *AcknowledgeEarly) apply(tx *transaction) (any, error) {
	state := &tx.state
	var update CounterUpdate
	slices.SortFunc(a.Entries, func(x, y EarlyEntry) int { return cmp.Compare(x.Position, y.Position) })
	for entries := a.Entries; len(entries) > 0; {
		page := entries[0].Position / earlyPageLength
		count := slices.IndexFunc(entries, func(entry EarlyEntry) bool { return entry.Position/earlyPageLength != page })
		if count < 0 {
			count = len(entries)
		}
		if err := tx.updateEarlyPage(page, entries[:count], &update); err != nil {
			return nil, err
		}
		entries = entries[count:]
	}
	tx.updateCounters(&update)
	state.CorrectedEnd = max(state.CorrectedEnd, min(a.CorrectedEnd, state.Claimed))
	return nil, nil
}

// updateEarlyPage stores the results of entries, whose positions are in page, and adds the new ones to update.
func (tx *transaction) updateEarlyPage(page uint64, entries []EarlyEntry, update *CounterUpdate) error {
	state, isChanged := &tx.state, false
	stored, err := tx.getView().readEarlyResults(page*earlyPageLength, (page+1)*earlyPageLength)
	if err != nil {
		return err
	}
	results := make([]byte, earlyPageLength)
	copy(results, stored.encoded)
	for _, early := range entries {
		encoded := &results[early.Position%earlyPageLength]
		if early.Position < state.Dirty.Head || early.Position >= state.Claimed || *encoded != 0 {
			continue
		}
		if early.Result.needsRetention() {
			entry, err := tx.readDirtyEntry(early.Position)
			if err == nil {
				err = tx.retainSuperseded(&entry, early.Result.Superseded, early.Offered)
			}
			if err != nil {
				return err
			}
		}
		if *encoded, isChanged = early.Result.encode(), true; *encoded == 0 {
			*encoded = emptyEarlyResult
		}
		update.addResult(early.Epoch, early.Size, early.Result)
		state.EarlyEnd = max(state.EarlyEnd, early.Position+1)
	}
	if isChanged {
		tx.batch.Set(tx.makePositionKey(prefixEarlyResults, page), results, rowstore.Body{})
	}
	return nil
}

// deleteEarlyResults deletes the rows that become obsolete when Dirty.Head moves to head.
func (tx *transaction) deleteEarlyResults(head uint64) {
	state := &tx.state
	for page := state.Dirty.Head / earlyPageLength; max(page*earlyPageLength, state.Dirty.Head) < state.EarlyEnd; page++ {
		if min((page+1)*earlyPageLength, state.EarlyEnd) > head {
			return
		}
		tx.batch.Delete(tx.makePositionKey(prefixEarlyResults, page))
	}
}

// EarlyResults holds the results that AcknowledgeEarly has recorded for a range of positions.
type EarlyResults struct {
	from    uint64
	encoded []byte // Empty if the range has none.
}

// Find returns the result of the entry at position, if it has one.
func (r EarlyResults) Find(position uint64) (_ EntryResult, found bool) {
	index := position - r.from
	switch {
	case index >= uint64(len(r.encoded)) || r.encoded[index] == 0:
		return EntryResult{}, false
	case r.encoded[index] == emptyEarlyResult:
		return EntryResult{}, true
	}
	return decodeEntryResult(r.encoded[index]), true
}

// ListPositions returns the positions that have a result, in ascending order.
func (r EarlyResults) ListPositions() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for index, encoded := range r.encoded {
			if encoded != 0 && !yield(r.from+uint64(index)) {
				return
			}
		}
	}
}

func (r EarlyResults) countResults() uint64 {
	return uint64(len(r.encoded) - bytes.Count(r.encoded, []byte{0}))
}

// ReadEarlyResults returns the early results in [from, to). It may omit those below the head of the dirty list.
func (s *Shard) ReadEarlyResults(from, to uint64) (EarlyResults, error) {
	return s.getView().readEarlyResults(from, to)
}

func (v view) readEarlyResults(from, to uint64) (EarlyResults, error) {
	results := EarlyResults{from: from}
	if to = min(to, v.state.EarlyEnd); to <= max(from, v.state.Dirty.Head) {
		return results, nil
	}
	results.encoded = make([]byte, to-from)
	for position := from; position < to; position += earlyPageLength - position%earlyPageLength {
		row, _, err := v.rows.Get(appendPositionKey(nil, prefixEarlyResults, position/earlyPageLength))
		if err != nil {
			return results, err
		}
		copy(results.encoded[position-from:], row.Value[min(position%earlyPageLength, uint64(len(row.Value))):])
	}
	return results, nil
}

// isAcknowledgedEarly reports whether the dirty entry at position has an early result and stands for the change at version.
func (tx *transaction) isAcknowledgedEarly(position uint64, version object.Version) (bool, error) {
	results, err := tx.getView().readEarlyResults(position, position+1)
	if _, found := results.Find(position); !found {
		return false, err
	}
	entry, err := tx.readDirtyEntry(position)
	return entry.GetEpoch() == version.Epoch && !entry.OldestChange.Version.After(version), err
}
