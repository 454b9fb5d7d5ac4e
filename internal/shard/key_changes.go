package shard

import (
	"errors"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore keyChanges historyRange

// What settleVersion derives for a version depends on its own row, the key edits, whether it is the target of each, and
// for a self-copy its sources. So a change of named versions alone affects only those versions, the self-copies, and each
// edit's previous and new target. Neither target is beneath the highest unchanged version that existed at the edit.

// keyChanges describes the changed rows of one object.
type keyChanges struct {
	positions        []object.VersionID // Of named versions.
	needsFullHistory bool               // Any version may be affected.
	affectsEdits     bool               // A snapshot or the pending offers have changed, on which a self-copy or a target may depend.
	editVersions     []object.Version   // Of key edits.
	mayRestrictAll   bool               // An unknown change may have affected the restrictions of any version of a long history.
	// summaryBefore, unless nil, is the object's summary before the changes. With positions, it often names rows that the present one does not.
	summaryBefore *versionSummary
}

func (c *keyChanges) reset() { *c = keyChanges{positions: c.positions[:0]} }

// recordChange adds to c the replacement of row by record.
func (c *keyChanges) recordChange(row *recordRow, record *object.Record) {
	switch namespace := row.key.GetNamespace(); {
	case namespace == object.NamespaceUploads || namespace == object.NamespaceParts:
	case isSnapshotKey(row.key):
		c.affectsEdits = true
	case row.key.IsVersion() && !(row.Record.Content.Flags | record.Content.Flags).MayCoverVersions():
		c.positions = append(c.positions, row.key.GetVersionID())
	default:
		c.needsFullHistory = true
		if edit, isKeyEdit := row.key.ParseKeyEdit(); isKeyEdit {
			c.editVersions = append(c.editVersions, edit.Version)
		}
	}
}

// findNextPosition is versionSummary.findNextPosition for the rows after c, which must not need the full history.
func (c *keyChanges) findNextPosition(position object.VersionID) (next object.VersionID, isKnown bool) {
	if c.summaryBefore == nil {
		return next, false
	}
	next, isKnown = c.summaryBefore.findNextPosition(position)
	for _, changed := range c.positions {
		if isKnown && changed.Compare(position) < 0 && changed.Compare(next) > 0 {
			next = changed
		}
	}
	return next, isKnown
}

// historyRange selects the rows from start down to the first one that isLast accepts.
type historyRange struct {
	start  object.VersionID
	isLast func(*pastVersion) bool
}

// listAffectedRanges returns, highest start first, the ranges that hold the versions that c can affect and those on which they depend.
// They include the rows that decide whether each of undecided existed. See needsRowsOutsideRanges.
// nulls is the result of listNullTombstones, or nil if that is unknown.
func (c *keyChanges) listAffectedRanges(edits keyEdits, null *object.Content, stable object.Version, undecided []*pastVersion, nulls []object.VersionID) (ranges []historyRange) {
	isChanged := make(map[object.VersionID]bool, len(c.positions))
	addInterval := func(highest, lowest object.VersionID) {
		ranges = append(ranges, historyRange{highest, func(past *pastVersion) bool { return past.position.Compare(lowest) <= 0 }})
	}
	addTargets := func(write object.Version) {
		ranges = append(ranges, historyRange{object.VersionID{Version: write}, func(past *pastVersion) bool {
			return !isChanged[past.position] && !past.isNull() && past.existedAt(write) // orderNullVersions may end a null version earlier.
		}})
	}
	for _, position := range c.positions {
		isChanged[position] = true
		addInterval(position, position)
	}
	isUndecided := make(map[object.VersionID]bool, len(undecided))
	for _, past := range undecided {
		if isUndecided[past.position] = true; past.record.Content.Flags&object.ContentIsImplicitMarker != 0 {
			addTargets(past.position.Version)
		}
	}
	for _, edit := range edits {
		if addTargets(edit.Version); !edit.isSelfCopy() {
			continue
		}
		if addInterval(edit.getCopyPosition(), edit.Found); !isUndecided[edit.Found] {
			continue
		}
		written := object.VersionID{Version: edit.Version} // Any null version before it ends the source of the copy.
		if nulls == nil {
			addInterval(written, edit.Found)
		}
		for _, position := range nulls {
			if position.Compare(edit.Found) > 0 && position.Compare(written) <= 0 {
				addInterval(position, position)
			}
		}
	}
	if null.Flags&object.ContentIsImplicitMarker != 0 && null.Version.After(stable) {
		addTargets(null.Version)
	}
	slices.SortFunc(ranges, func(x, y historyRange) int { return y.start.Compare(x.start) })
	return ranges
}

// loadAffectedHistory is loadHistory without the versions that settleChanges does not need for changes.
func (v view) loadAffectedHistory(key object.Key, edits keyEdits, changes keyChanges, pending []Offer) (keyHistory, error) {
	if changes.needsFullHistory {
		return v.loadHistory(key, edits, nil, pending)
	}
	var null recordRow
	purge, err := v.findPrefixVersion(key)
	if err := errors.Join(err, null.load(v, key)); err != nil {
		return keyHistory{}, err
	}
	named, err := v.scanHistoryRanges(key, changes, changes.listAffectedRanges(edits, &null.Record.Content, v.state.Stable, nil, nil), purge)
	if err != nil {
		return keyHistory{}, err
	}
	if undecided := edits.listUndecidedNulls(named); len(undecided) > 0 {
		var nulls []object.VersionID
		if v.state.hasSummaries() {
			if nulls, err = v.listNullTombstones(key); err != nil {
				return keyHistory{}, err
			}
		}
		if named, err = v.scanHistoryRanges(key, changes, changes.listAffectedRanges(edits, &null.Record.Content, v.state.Stable, undecided, nulls), purge); err != nil {
			return keyHistory{}, err
		}
		if !slices.EqualFunc(undecided, edits.listUndecidedNulls(named), func(x, y *pastVersion) bool { return x.position == y.position }) {
			return v.loadHistory(key, edits, nil, pending)
		}
	}
	nullRow := &pastVersion{key: key, position: null.Record.GetPosition(), record: null.Record}
	versions := v.addPendingVersions(key, slices.Insert(named, 0, nullRow), purge, pending)
	slices.SortStableFunc(versions, compareHighestFirst)
	return keyHistory{versions: versions, nullRow: nullRow}, nil
}

// listUndecidedNulls returns those of versions for which needsRowsOutsideRanges holds.
func (edits keyEdits) listUndecidedNulls(versions []*pastVersion) (undecided []*pastVersion) {
	for _, past := range versions {
		if edits.needsRowsOutsideRanges(past) {
			undecided = append(undecided, past)
		}
	}
	return undecided
}

// needsRowsOutsideRanges reports whether past is the tombstone of a null version, and the ranges of the edits may omit a row that decides whether it existed.
// The range of an edit's targets has every null version between the two, so that holds only for an implicit marker and the source of a self-copy.
func (edits keyEdits) needsRowsOutsideRanges(past *pastVersion) bool {
	return past.isNull() && (past.record.Content.Flags&object.ContentIsImplicitMarker != 0 ||
		slices.ContainsFunc(edits, func(edit *keyEdit) bool { return edit.isSelfCopy() && edit.Found == past.position }))
}

// scanHistoryRanges returns the past versions of key in ranges, which must be in descending order of start. It reads no row twice.
func (v view) scanHistoryRanges(key object.Key, changes keyChanges, ranges []historyRange, purge object.Version) (versions []*pastVersion, err error) {
	rows, err := v.openVersionRows(key, highestPosition, object.CurrentVersionID)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	rows.changes = changes
	var past *pastVersion // The row of the iterator.
	for _, selected := range ranges {
		isBeforeStart := past == nil || past.position.Compare(selected.start) > 0
		for ; isBeforeStart || !selected.isLast(past); isBeforeStart = false {
			var isValid bool
			if isBeforeStart {
				isValid = rows.seekPosition(selected.start)
			} else {
				isValid = rows.Next()
			}
			if !isValid {
				return versions, nil
			}
			var stored storedRecord
			if err := decodeValue(rows.Key(), rows.Row(), &stored); err != nil {
				return nil, err
			}
			if past = newPastVersion(rows.Key(), &stored, nil, purge); past.hasExisted() {
				versions = append(versions, past)
			}
		}
	}
	return versions, nil
}
