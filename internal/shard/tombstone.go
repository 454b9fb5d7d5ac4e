package shard

import (
	"github.com/epochstore/epochstore/internal/object"
)

//msgp:tuple tombstoneEntry CollectTombstones

// MaxTombstonesPerCommand limits how long one collection delays a user's write.
const MaxTombstonesPerCommand = 256

// tombstoneEntry schedules a record for collection. Every change that leaves a
// tombstone adds an entry, so an outdated entry can simply be discarded.
type tombstoneEntry struct {
	Key     object.Key
	Version object.Version // The record's latest version at the time.
}

func (tx *transaction) enqueueTombstone(key object.Key, version object.Version) {
	tx.setValue(tx.makePositionKey(prefixTombstone, tx.state.Tombstones.Tail), &tombstoneEntry{Key: key, Version: version})
	tx.state.Tombstones.Tail++
}

// CollectTombstones raises the stable version, and removes a bounded number of
// the tombstones whose four registers are all at or below it. It has no result.
type CollectTombstones struct {
	Stable object.Version // At most the shipped version of either cluster.
}

func (c *CollectTombstones) apply(tx *transaction) (any, error) {
	state := &tx.state
	state.Stable = object.MaxVersion(state.Stable, c.Stable)
	head, end := state.Tombstones.Head, min(state.Tombstones.Tail, state.Tombstones.Head+MaxTombstonesPerCommand)
	for ; head < end; head++ {
		var entry tombstoneEntry
		if err := tx.getPosition(prefixTombstone, head, &entry); err != nil {
			return nil, err
		}
		if entry.Version.After(state.Stable) {
			break
		}
		row, err := loadRecord(tx.batch, entry.Key)
		if err != nil {
			return nil, err
		}
		if row.Record.Content.Deleted && !row.Record.GetLatestVersion().After(state.Stable) {
			tx.batch.Delete(row.rowKey)
		}
	}
	tx.advanceQueue(&state.Tombstones, prefixTombstone, head)
	return nil, nil
}

// GetTombstoneCount returns an upper bound on the number of tombstones.
func (s *Shard) GetTombstoneCount() uint64 {
	tombstones := s.published.Load().Tombstones
	return tombstones.Tail - tombstones.Head
}

// HasCollectableTombstones reports whether CollectTombstones would make
// progress with the given stable version.
func (s *Shard) HasCollectableTombstones(stable object.Version) (bool, error) {
	state := s.published.Load()
	if state.Tombstones.isEmpty() {
		return false, nil
	}
	var entry tombstoneEntry
	found, err := getValue(s.table.Load(), appendPositionKey(nil, prefixTombstone, state.Tombstones.Head), &entry)
	return found && !entry.Version.After(object.MaxVersion(stable, state.Stable)), err
}
