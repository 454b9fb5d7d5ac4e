package shard

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple dateState DateBeforeEpoch

// dateState is what a shard needs, beyond a key's record, to issue a date that the key has not had. Its dates are in Unix milliseconds.
type dateState struct {
	ClockID    uint64         // Of the clock that timed every write from ClockSince on.
	ClockSince object.Version // In the shard's epoch, if that has a write.
	Collected  int64          // The latest date of a collected tombstone.
	// RemovedVersion is the latest date of a deleted version.
	RemovedVersion int64
	// StaleContent is, from cluster version 3, the latest date of content of an earlier epoch than the date. Other versions can drain in above it.
	StaleContent int64
	LatestSlot   int64 // The latest date in any dateSlot.
	// Latest is, from cluster version 3, the latest date that the shard has issued or merged.
	Latest            int64
	LatestBeforeEpoch int64     // Latest when the shard entered its epoch.
	Repeated          dateRange // It includes that of every dateSlot.
	// Earlier has the previous values of LatestBeforeEpoch, in ascending order. It is replaced, never modified.
	Earlier []DateBeforeEpoch
}

// DateBeforeEpoch is the latest date that a shard had seen when it entered Epoch, in Unix milliseconds.
type DateBeforeEpoch struct {
	Epoch object.Epoch
	Date  int64
}

// maxEarlierDates limits dateState.Earlier. For an evicted entry the next one serves, which is a higher bound.
const maxEarlierDates = 8

// endEpoch records that the shard leaves epoch, which may drain only after several more have ended.
func (d *dateState) endEpoch(epoch object.Epoch) {
	if d.Latest != d.LatestBeforeEpoch {
		retained := d.Earlier[max(0, len(d.Earlier)+1-maxEarlierDates):]
		d.Earlier = append(slices.Clip(retained), DateBeforeEpoch{Epoch: epoch, Date: d.LatestBeforeEpoch})
		d.LatestBeforeEpoch = d.Latest
	}
}

// A Write may follow a prefix of fixed size with the leader's clock, which the leader sets without decoding the command.
const (
	clockPrefixMarker = 0xff // No commandKind has this value.
	clockPrefixSize   = 1 + 8 + 8
)

// EncodeWrite is EncodeCommand with a prefix for SetLeaderClock.
func EncodeWrite(write *Write) []byte {
	data := make([]byte, clockPrefixSize, clockPrefixSize+1+write.Msgsize())
	data[0] = clockPrefixMarker
	return codec.Append(append(data, byte(write.getKind())), write)
}

func hasClockPrefix(data []byte) bool {
	return len(data) >= clockPrefixSize && data[0] == clockPrefixMarker
}

// SetLeaderClock stores reading in data, if that starts with the result of EncodeWrite.
func SetLeaderClock(data []byte, reading object.ClockReading) {
	if hasClockPrefix(data) {
		binary.BigEndian.PutUint64(data[1:], uint64(reading.Time))
		binary.BigEndian.PutUint64(data[9:], reading.ClockID)
	}
}

func cutClockPrefix(data []byte) (reading object.ClockReading, command []byte) {
	if !hasClockPrefix(data) {
		return reading, data
	}
	return object.ClockReading{Time: int64(binary.BigEndian.Uint64(data[1:])), ClockID: binary.BigEndian.Uint64(data[9:])}, data[clockPrefixSize:]
}

// maxGatewayOffset bounds, in milliseconds, how far a write's time is from the gateway's. The gateway held a lease and checked its clock
// against the request's signature, whereas the leader may have any clock, and may receive the write long after the epoch has ended.
const maxGatewayOffset = 60_000

// setDate dates record, whose headers w has replaced. previous is the record that reads have returned so far.
func (w *Write) setDate(tx *transaction, record, previous *object.Record) (err error) {
	if len(w.Imported) > 0 { // It keeps the source's date.
		w.markSharedImportDate(record)
		return tx.recordDate(w.Key, record)
	}
	clock, dates, version := w.leaderClock, &tx.state.Dates, tx.state.Version
	if clock.Time == 0 || max(clock.Time-w.Time, w.Time-clock.Time) > maxGatewayOffset {
		clock = object.ClockReading{Time: w.Time}
	}
	if record.Headers.ModifiedAt = clock.Time; clock.ClockID == 0 {
		record.Headers.ModifiedAt = 0 // No write shares its second. Resetting ClockSince instead would move every hot key's date ahead.
	} else if clock.ClockID != dates.ClockID || dates.ClockSince.Epoch != version.Epoch {
		dates.ClockID, dates.ClockSince = clock.ClockID, version
	}
	if w.Versioning == VersioningEnabled || w.Versioning == VersioningSuspended {
		if previous, err = tx.findLastDatedVersion(w.Key, previous, clock.Time); err != nil {
			return err
		}
	}
	if w.hasKeyUnits() {
		defer func() { err = cmp.Or(err, tx.recordDate(w.Key, record)) }()
	}
	last := previous.GetDate()
	isWithinSecond := !dates.ClockSince.After(previous.Headers.Version) && record.IsWithinSecond(previous)
	// A standby may already validate the previous content by a date that is not marked as shared, so no other content gets it.
	hasNewContent := record.HasContent() && record.Content.Version != previous.Content.Version
	if isWithinSecond && (last.IsShared || !hasNewContent || !w.hasKeyUnits()) {
		record.ShareDate(previous)
		return nil
	}
	latest, wasPurged := last.GetLatest(), previous.Content.Deleted && last.Time == 0
	if wasPurged && last.IsShared && object.GetNextSecond(latest) == object.GetNextSecond(object.GetNextSecond(clock.Time)) {
		latest = clock.Time // The purged contents share the next second, so this one may too.
	}
	withinLead, beyondLead, err := tx.findCollectedDates(w.Key, clock.Time)
	if err != nil {
		return err
	}
	if w.hasKeyUnits() && record.Content.Deleted { // With a lead from these dates, the tombstone would delay erasure.
		if last.IsConflictFinal {
			latest, beyondLead = last.Time, max(beyondLead, last.Conflict)
		}
		if withinLead > clock.Time {
			withinLead, beyondLead = 0, max(beyondLead, withinLead)
		}
	}
	record.IssueDate(version.Epoch, clock.Time, max(latest, withinLead))
	if w.hasKeyUnits() {
		date := record.GetDate()
		date.Conflict, date.IsConflictFinal = max(date.Conflict, beyondLead), true
		date.IsShared = isWithinSecond || ((last.IsShared || wasPurged) && last.IsAhead(clock.Time)) // The lead of a hot key stays at one second.
		record.SetDate(date)
	}
	return nil
}

// recordDate includes the date of record in Latest, and in StaleContent and Repeated if it belongs there.
func (tx *transaction) recordDate(key object.Key, record *object.Record) error {
	d, date := &tx.state.Dates, record.GetDate()
	d.Latest = max(d.Latest, date.GetLatest())
	if date.Epoch > record.Content.GetOrigin().Epoch {
		d.StaleContent = max(d.StaleContent, date.Time)
	}
	if date.IsConflictFinal && record.HasContent() && record.Content.Flags&(object.ContentHasVersionID|object.ContentMayCoverVersions) != 0 {
		return tx.recordRepeatedDate(key, date.Time)
	}
	return nil
}

// maxDatedRowCount is the number of rows of a long history that findLastDatedVersion reads.
const maxDatedRowCount = 16

// findLastDatedVersion returns the first record to get the latest second, among current and the deleted versions of key above it.
// It considers every version while one that a drain has covered may have a date that the clock has not passed.
func (tx *transaction) findLastDatedVersion(key object.Key, current *object.Record, now int64) (*object.Record, error) {
	last := current
	considersAll := now < object.GetNextSecond(tx.state.Dates.StaleContent) && current.Content.GetOrigin().Epoch < tx.state.Version.Epoch
	selectIfLater := func(_ []byte, stored *storedRecord) (isConsidered bool) {
		isConsidered = considersAll || stored.Record.Content.Deleted || !current.IsVisible() // A prefix tombstone may await its sweep.
		order := cmp.Compare(object.GetNextSecond(stored.Record.GetDate().GetLatest()), object.GetNextSecond(last.GetDate().GetLatest()))
		if isConsidered && cmp.Or(order, last.Headers.Version.Compare(stored.Record.Headers.Version)) > 0 {
			last = &stored.Record
		}
		return isConsidered
	}
	var null recordRow
	if err := null.load(tx.getView(), key); err != nil {
		return nil, err
	}
	selectIfLater(nil, &null.storedRecord)
	if now >= object.GetNextSecond(tx.state.Dates.RemovedVersion) && !current.Content.Deleted && !considersAll {
		return last, nil
	}
	var summary versionSummary
	isKnown, err := tx.getView().loadSummary(key, &summary)
	if isHeadFirst := isKnown && summary.highest == summary.head; err != nil || (isHeadFirst && current.IsVisible() && !considersAll) {
		return last, err // The scan would end at its first row.
	}
	rowLimit := math.MaxInt
	if summary.hasLifetimeIndex && tx.state.hasLifetimeIndexes() {
		rowLimit = maxDatedRowCount
	}
	err = tx.getView().scanStoredVersions(key, highestPosition, func(rowKey []byte, stored *storedRecord) bool {
		rowLimit--
		return selectIfLater(rowKey, stored) && rowLimit > 0
	})
	if rowLimit == 0 && object.GetNextSecond(summary.latestDate) > object.GetNextSecond(last.GetDate().GetLatest()) {
		last = &object.Record{Headers: object.Headers{ModifiedAt: summary.latestDate}} // It stands for the unread rows.
	}
	return last, err
}

// mergeDates dates merged, the result of offer in row. It reports whether the date needs a log write, and whether the peer needs the result.
//
// A conflict leaves the object without a date that validates. The shard that holds the epoch issues a new one.
// The other returns a conflict to its sender, which may have gained the epoch since its own merge. A conflict beyond
// object.MaxDateLead stays, and so does a final one. Returning it too would give the standby a backlog for as long as users write the key.
func (m *Merge) mergeDates(source *state, holdsEpoch bool, row *recordRow, offered, merged *object.Record) (isChanged, mustShip bool) {
	local := &row.Record
	merged.MergeDates(local, offered)
	date, now := merged.GetDate(), m.Time
	isCurrentEpoch := date.Epoch == max(source.Version.Epoch, m.Epoch)
	if isCurrentEpoch { // date.Time is within the epoch, so a late drain need not reset the object's age.
		now = min(now, date.Time)
	}
	// Only a wrong clock gives a conflict that is far after date.Time, unless a later epoch issued it.
	isEarlierConflict := func(other object.Date) bool {
		hasFinalConflict := other.IsConflictFinal && other.Time != 0 // A purged record has no Epoch.
		return other.Epoch < date.Epoch && (other.Time == date.Conflict || (hasFinalConflict && other.Conflict == date.Conflict))
	}
	if m.HasUnits && merged.HasContent() && object.ExceedsDateLead(date.Conflict, date.Time) &&
		(isCurrentEpoch || isEarlierConflict(local.GetDate()) || isEarlierConflict(offered.GetDate())) {
		date.IsConflictFinal = true
		merged.SetDate(date)
	}
	switch {
	case !merged.IsVisible(): // At or below the stable version, the offer is a duplicate.
		return date.GetLatest() != 0 && date != local.GetDate() && (row.exists || local.Content.Version.After(source.Stable)), false
	case date.Conflict == 0, date.IsConflictFinal, object.ExceedsDateLead(date.Conflict, now):
	case holdsEpoch:
		merged.IssueDate(source.Version.Epoch, now, date.Conflict)
		return true, true
	case offered.GetDate().Conflict != 0:
		return true, true
	case m.HasUnits && merged.Content.Version != local.Content.Version: // The offer may precede the sender's own merge.
		return true, true
	}
	return date != local.GetDate(), false
}
