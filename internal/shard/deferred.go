package shard

import "github.com/epochstore/epochstore/internal/object"

//msgp:vartuple DeferredEntry SettledEntry SettleDeferred

// A dirty entry is deferred when its object cannot be settled by an offer
// alone. It keeps its position, holds back the shipped version, and is cleared
// individually, so that a large or unshippable object blocks no other.

// Priority selects one of the two deferred lists.
type Priority uint8

// The priorities, in the order in which they are shipped.
const (
	PriorityUrgent Priority = iota // The object has an unshipped permission edit.
	PriorityNormal
	PriorityCount = 2
)

func (p Priority) getPrefix() byte {
	if p == PriorityUrgent {
		return prefixDeferredUrgent
	}
	return prefixDeferredNormal
}

// DeferredEntry is a dirty entry that waits for its content to be shipped.
type DeferredEntry struct {
	Priority Priority
	Entry    DirtyEntry
}

func (tx *transaction) addDeferred(deferred *DeferredEntry) {
	tx.state.DeferredCount++
	tx.setValue(tx.makePositionKey(deferred.Priority.getPrefix(), deferred.Entry.Position), &deferred.Entry)
}

// SettleDeferred clears deferred entries whose records the peer has durably
// merged. It ignores those that are already cleared, and has no result.
type SettleDeferred struct {
	Entries  []SettledEntry
	IsLegacy bool // See commandDecoder.getTarget.
}

// SettledEntry identifies a deferred entry and says how it was settled.
type SettledEntry struct {
	Priority Priority
	Position uint64
	Result   EntryResult
	Offered  *object.Versions // Of the record that Result is about. It is nil before release.VersionKeyUnits.
}

func (s *SettleDeferred) apply(tx *transaction) (any, error) {
	var update CounterUpdate
	var drained []DrainedKey
	for _, settled := range s.Entries {
		var entry DirtyEntry
		rowKey := tx.makePositionKey(settled.Priority.getPrefix(), settled.Position)
		found, err := getValue(tx.batch, rowKey, &entry)
		if err != nil {
			return nil, err
		}
		if !found {
			continue
		}
		tx.batch.Delete(rowKey)
		tx.state.DeferredCount--
		if !s.IsLegacy && settled.Result.Superseded.Has(object.ContentRegister) {
			isOvertaken, err := tx.wasAppliedByLaterEntry(&entry)
			if err != nil {
				return nil, err
			}
			if isOvertaken {
				settled.Result = EntryResult{Applied: settled.Result.Applied | settled.Result.Superseded}
			}
		}
		update.addResult(entry.GetEpoch(), entry.Size, settled.Result)
		if s.IsLegacy {
			if settled.Result.Superseded != 0 {
				update.LegacyKeys = append(update.LegacyKeys, legacySupersededKey{entry.GetEpoch(), entry.Key, settled.Result.Superseded})
			}
			continue
		}
		if tx.state.hasEnded(entry.GetEpoch()) && settled.Result != (EntryResult{}) {
			drained = append(drained, DrainedKey{Key: entry.Key, Since: entry.OldestChange.Version, Result: settled.Result, Content: entry.Content})
		}
		if err := tx.retainSuperseded(&entry, settled.Result.Superseded, settled.Offered); err != nil {
			return nil, err
		}
	}
	tx.updateCounters(&update)
	tx.logSettled(&update, drained)
	return nil, nil
}

// wasAppliedByLaterEntry reports whether a later entry of the same key was cleared while entry was deferred,
// and left no retained copy. The peer then had the whole record before it replaced the content.
func (tx *transaction) wasAppliedByLaterEntry(entry *DirtyEntry) (bool, error) {
	row, err := tx.loadRecord(entry.Key)
	if err != nil || row.DirtyPosition <= entry.Position || !entry.Key.IsObjectOrVersion() {
		return false, err
	}
	if isPending, err := tx.mayHaveLastEntry(row, entry.GetEpoch()); err != nil || isPending {
		return false, err
	}
	lower, isRetained := append(appendObjectKey(nil, prefixRetained, entry.Key.GetObjectKey()), 0), false
	err = scanValues(tx.batch, lower, makeUpperBound(lower), func(_ []byte, retained *retainedContent) bool {
		isRetained = retained.findCopy(entry.GetEpoch()) != nil
		return !isRetained
	})
	return !isRetained, err
}

// GetDeferredCount returns the number of deferred entries.
func (s *Shard) GetDeferredCount() uint64 { return s.published.Load().DeferredCount }

// HasDeferred reports whether the entry of priority at position exists, can be read and belongs to key.
func (s *Shard) HasDeferred(priority Priority, position uint64, key object.Key) bool {
	var entry DirtyEntry
	found, err := getValue(s.table.Load(), appendPositionKey(nil, priority.getPrefix(), position), &entry)
	return err == nil && found && entry.Key == key
}

// ListDeferred returns up to limit entries of priority, starting at position
// from. Entries are added in increasing order of position.
func (s *Shard) ListDeferred(priority Priority, from uint64, limit int) ([]DirtyEntry, error) {
	floor, prefix := &s.deferredFloors[priority], priority.getPrefix()
	// Every entry that is deferred after this point has a position from head on.
	head, start := s.published.Load().Dirty.Head, floor.Load()
	var entries []DirtyEntry
	err := scanValues(s.table.Load(), appendPositionKey(nil, prefix, max(from, start)), []byte{prefix + 1}, func(_ []byte, entry *DirtyEntry) bool {
		entries = append(entries, *entry)
		return len(entries) < limit
	})
	if err == nil && from <= start {
		if len(entries) > 0 {
			head = entries[0].Position
		}
		floor.Store(head)
	}
	return entries, err
}
