package shard

import (
	"cmp"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
)

//msgp:vartuple dateState

// A date that the store gave for other bytes of a key must never validate. object.Date has the rules for one
// record. A shard applies them at three events:
//
//	Event       Function          Rule
//	write       setDate           take a later second than the key has had, unless one clock puts both writes in one second
//	merge       mergeDates        keep each date with its content; the holder of the epoch replaces one that has a conflict
//	collection  recordCollection  remember the latest removed date, so that the key's next write still follows it

// dateState is what a shard needs, beyond a key's record, to issue a date that the key has not had. Its dates are in Unix milliseconds.
type dateState struct {
	ClockID    uint64         // Of the clock that timed every write from ClockSince on.
	ClockSince object.Version // In the shard's epoch, if that has a write.
	Collected  int64          // The latest date of a collected tombstone.
	// RemovedVersion is the latest date of a deleted version.
	RemovedVersion int64
}

// setDate dates record, whose headers w has replaced. previous is the record that reads have returned so far.
func (w *Write) setDate(tx *transaction, record, previous *object.Record) (err error) {
	clock, dates, version := w.selectClock(), &tx.state.Dates, tx.state.Version
	record.Headers.ModifiedAt = dates.observeClock(clock, version)
	if w.Versioning == VersioningEnabled || w.Versioning == VersioningSuspended {
		if previous, err = tx.findLastDatedVersion(w.Key, previous, clock.Time); err != nil {
			return err
		}
	}
	if isSameClock := !dates.ClockSince.After(previous.Headers.Version); isSameClock && record.ShareDate(previous) {
		return nil
	}
	latestDate := max(previous.GetDate().GetLatest(), dates.getCollected(clock.Time))
	record.IssueDate(version.Epoch, clock.Time, latestDate)
	return nil
}

// observeClock records that clock timed the write at version, and returns that write's Headers.ModifiedAt.
func (d *dateState) observeClock(clock object.ClockReading, version object.Version) (modifiedAt int64) {
	if clock.ClockID == 0 {
		return 0 // No write shares its second. Resetting ClockSince instead would move every hot key's date ahead.
	}
	if clock.ClockID != d.ClockID || d.ClockSince.Epoch != version.Epoch {
		d.ClockID, d.ClockSince = clock.ClockID, version
	}
	return clock.Time
}

// getCollected returns Collected, or zero if a clock that was far ahead of now has set it.
func (d *dateState) getCollected(now int64) int64 {
	if object.GetNextSecond(d.Collected) > now+object.MaxDateLead {
		return 0
	}
	return d.Collected
}

// recordCollection keeps the date of a tombstone that is removed at now, for a later leader whose clock is behind.
func (d *dateState) recordCollection(tombstone *object.Record, now int64) {
	if latest := tombstone.GetDate().GetLatest(); latest < now {
		d.Collected = max(d.getCollected(now), latest)
	}
}

// findLastDatedVersion returns the first record to get the latest second, among current and the deleted versions of key above it.
func (tx *transaction) findLastDatedVersion(key object.Key, current *object.Record, now int64) (*object.Record, error) {
	last := current
	selectIfLater := func(_ []byte, stored *storedRecord) (isDeleted bool) {
		isDeleted = stored.Record.Content.Deleted || !current.IsVisible() // A prefix tombstone may await its sweep.
		order := cmp.Compare(object.GetNextSecond(stored.Record.GetDate().GetLatest()), object.GetNextSecond(last.GetDate().GetLatest()))
		if isDeleted && cmp.Or(order, last.Headers.Version.Compare(stored.Record.Headers.Version)) > 0 {
			last = &stored.Record
		}
		return isDeleted
	}
	var null recordRow
	if err := null.load(tx.getView(), key); err != nil {
		return nil, err
	}
	selectIfLater(nil, &null.storedRecord)
	if now >= object.GetNextSecond(tx.state.Dates.RemovedVersion) && !current.Content.Deleted {
		return last, nil
	}
	first, end := key.MakeVersionKey(object.VersionID{Version: object.HighestVersion}), key.MakeVersionKey(object.CurrentVersionID)
	err := rowcodec.ScanValues(tx.batch, rowkey.MakeRecord(first), rowkey.MakeRecord(end), selectIfLater)
	return last, err
}

// mergeDates dates merged, the result of offered in row. It reports whether the date needs a log write, and whether the peer needs the result.
func (m *Merge) mergeDates(source *state, holdsEpoch bool, row *recordRow, offered, merged *object.Record) (isChanged, mustShip bool) {
	local := &row.Record
	merged.MergeDates(local, offered)
	date := merged.GetDate()
	if !merged.IsVisible() {
		isDuplicate := !row.exists && !local.Content.Version.After(source.Stable) // The tombstone has been collected.
		return date != local.GetDate() && date.GetLatest() != 0 && !isDuplicate, false
	}

	// A conflict leaves the object without a date that validates. One beyond object.MaxDateLead
	// stays: shipping it would give the standby a backlog for as long as users write the key.
	now := m.Time
	if date.Epoch == max(source.Version.Epoch, m.Epoch) { // date.Time is within the epoch, so a late drain need not reset the object's age.
		now = min(now, date.Time)
	}
	canResolveConflict := date.Conflict != 0 && object.GetNextSecond(date.Conflict) <= now+object.MaxDateLead
	switch {
	case canResolveConflict && holdsEpoch:
		merged.IssueDate(source.Version.Epoch, now, date.Conflict)
		return true, true
	case canResolveConflict && offered.GetDate().Conflict != 0: // The sender may have gained the epoch since its own merge.
		return true, true
	case canResolveConflict && m.HasUnits && merged.Content.Version != local.Content.Version: // The offer may precede that merge.
		return true, true
	}
	return date != local.GetDate(), false
}
