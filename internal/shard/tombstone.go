package shard

import (
	"cmp"
	"errors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple tombstoneEntry CollectTombstones

// MaxTombstonesPerCommand limits how long one collection delays a user's write.
const MaxTombstonesPerCommand = 256

// tombstoneEntry schedules a record for collection. Every change that leaves a
// tombstone adds an entry, so an outdated entry can simply be discarded.
type tombstoneEntry struct {
	Key     object.Key
	Version object.Version // The record's latest version at the time.
}

func (tx *transaction) scheduleCollection(key object.Key, version object.Version) error {
	return tx.enqueueEntry(&tx.state.Tombstones, &tx.buffers.tombstonePage, &tombstoneEntry{Key: key, Version: version})
}

// CollectTombstones raises the stable version, and removes a bounded number of
// the tombstones whose four registers are all at or below it. It has no result.
type CollectTombstones struct {
	Stable object.Version // At most the shipped version of either cluster.
	// Time, unless zero, is the leader's wall clock in Unix milliseconds. A tombstone stays until that
	// has passed its date, because every later date of the shard must follow it.
	Time  int64
	Limit uint64 // The number of entries to examine; zero stands for MaxTombstonesPerCommand.
	// ClusterVersion selects the format of the purge history, and which dates are kept.
	ClusterVersion release.ClusterVersion
	// ImportingBuckets keep their tombstones. ImportRevision is the catalog revision that last changed
	// that list, or zero if there has never been an import. Both need release.VersionSettledKeys.
	ImportingBuckets []object.BucketID
	ImportRevision   uint64
}

func (c *CollectTombstones) apply(tx *transaction) (any, error) {
	state := &tx.state
	state.raiseStable(c.Stable)
	if err := c.applyImportFence(tx); err != nil {
		return nil, err
	}
	head := state.Tombstones.Head
	tx.savePage(&tx.buffers.tombstonePage)
	entries, err := readQueue[tombstoneEntry](tx.batch, prefixTombstone, head, min(state.Tombstones.Tail, head+min(cmp.Or(c.Limit, MaxTombstonesPerCommand), MaxTombstonesPerCommand)))
	if err != nil {
		return nil, err
	}
	if entries, err = tx.settleStableEdits(entries); err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.Version.After(state.Stable) {
			break
		}
		row := &tx.buffers.row
		if err := row.loadStored(tx.batch, entry.Key); err != nil {
			return nil, err
		}
		if c.mustWaitFor(state, &entry, row) {
			break
		}
		if err := cmp.Or(tx.collectCeiling(entry.Key), tx.collectKnownChanges(entry.Key)); err != nil { // The tombstone may be its only evidence that a change has merged.
			return nil, err
		}
		if !c.isDateAhead(state, &row.Record) && !c.keepForImport(tx, row) {
			if err := tx.collectTombstone(row, c); err != nil {
				return nil, err
			}
		}
		if err := tx.eraseStableUnbound(row); err != nil {
			return nil, err
		}
		if err := tx.collectPending(entry.Key); err != nil {
			return nil, err
		}
		head++
	}
	tx.advanceQueue(&state.Tombstones, prefixTombstone, head)
	return nil, nil
}

// mustWaitFor reports false for an outdated entry, or a key that is deleted every second would stop the collection for good.
func (c *CollectTombstones) mustWaitFor(current *state, entry *tombstoneEntry, row *recordRow) bool {
	isUnshipped := row.DirtyPosition >= current.Dirty.Head && row.isSelfCopy() && !row.Record.IsVisible() // See sweepRow.
	return isUnshipped || (c.isDateAhead(current, &row.Record) && !row.Record.GetLatestVersion().After(entry.Version))
}

// isDateAhead reports whether record is a tombstone that must wait for its date. While a collected date is
// far ahead, it gives new objects their lead, so such dates go to their slots instead of delaying erasure.
func (c *CollectTombstones) isDateAhead(current *state, record *object.Record) bool {
	date := record.GetDate()
	lead := min(date.GetLatest(), max(current.Dates.Collected, current.Dates.LatestSlot)) - c.Time
	followsCollectedDate := c.ClusterVersion >= release.VersionKeyUnits && lead > maxGatewayOffset
	return record.Content.Deleted && c.Time != 0 && date.DelaysCollection(c.Time) && !followsCollectedDate
}

// collectTombstone removes row if it is a tombstone at or below the stable version.
func (tx *transaction) collectTombstone(row *recordRow, command *CollectTombstones) error {
	key := row.key
	if !row.Record.Content.Deleted || row.Record.GetLatestVersion().After(tx.state.Stable) {
		return nil
	}
	if key.GetNamespace() == object.NamespacePrefixes {
		if _, isUnswept, err := tx.batch.Get(makeSweepKey(key)); err != nil || isUnswept {
			return err // The end of the sweep schedules it again.
		}
		tx.countPrefix(key.Name, -1)
		if err := tx.recordCollectedPurge(key, row.Record.Content.Version, command.ClusterVersion); err != nil {
			return err
		}
	}
	if err := tx.recordCollectedDate(row, command.Time, command.ClusterVersion); err != nil {
		return err
	}
	return tx.removeRecord(row)
}

// GetTombstoneCount returns an upper bound on the number of tombstones.
func (s *Shard) GetTombstoneCount() uint64 {
	tombstones := s.published.Load().Tombstones
	return tombstones.Tail - tombstones.Head
}

// GetTombstoneRange returns the positions that bound the queue of tombstones that await collection.
func (s *Shard) GetTombstoneRange() (head, tail uint64) {
	tombstones := s.published.Load().Tombstones
	return tombstones.Head, tombstones.Tail
}

// HasCollectableTombstones reports whether command would make progress.
func (s *Shard) HasCollectableTombstones(command *CollectTombstones) (bool, error) {
	entry, row, err := s.findStableTombstone(command.Stable)
	return entry != nil && !command.mustWaitFor(s.published.Load(), entry, row), err
}

// IsCollectionAwaitingClock reports whether the next tombstone must stay because its date is ahead of now, in Unix milliseconds.
func (s *Shard) IsCollectionAwaitingClock(now int64) (bool, error) {
	entry, row, err := s.findStableTombstone(s.GetEpoch().GetEndVersion())
	return entry != nil && (&CollectTombstones{Time: now}).mustWaitFor(s.published.Load(), entry, row), err
}

// findStableTombstone returns the next entry and its row, or nil if the entry is above both stable and the stored stable version.
func (s *Shard) findStableTombstone(stable object.Version) (*tombstoneEntry, *recordRow, error) {
	state := s.published.Load()
	if state.Tombstones.isEmpty() {
		return nil, nil, nil
	}
	entries, err := readQueue[tombstoneEntry](s.table.Load(), prefixTombstone, state.Tombstones.Head, state.Tombstones.Head+1)
	if errors.Is(err, errQueueEntryMissing) { // A collection is committed and not yet published.
		return nil, nil, nil
	}
	if err != nil || entries[0].Version.After(object.MaxVersion(stable, state.Stable)) {
		return nil, nil, err
	}
	var row recordRow
	if err := row.loadStored(s.table.Load(), entries[0].Key); err != nil {
		return nil, nil, err
	}
	return &entries[0], &row, nil
}
