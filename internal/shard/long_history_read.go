package shard

import (
	"errors"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore historyLoader

// historyLoader selects the rows of a long history that decide the targets of its key edits and the sources of its self-copies.
type historyLoader struct {
	source   view
	key      object.Key
	index    *lifetimeIndex
	summary  versionSummary
	purge    object.Version
	removals map[object.Key]object.Version // As in loadHistory.

	isChanged map[object.VersionID]bool
	loaded    map[object.VersionID]*pastVersion // Nil for a missing row.
	versions  []*pastVersion                    // Those of loaded that have existed.
	err       error
}

// loadIndexedHistory is loadAffectedHistory for an object with a long history. The result also has the rows at selected.
// It reads a fixed number of rows for each of edits, changed, selected and pending, and the siblings of each self-copy.
func (v view) loadIndexedHistory(key object.Key, edits keyEdits, changed, selected []object.VersionID, removals map[object.Key]object.Version, pending []Offer) (keyHistory, error) {
	l := historyLoader{
		source: v, key: key, index: v.getLifetimeIndex(key), removals: removals,
		isChanged: make(map[object.VersionID]bool, len(changed)), loaded: map[object.VersionID]*pastVersion{},
	}
	var null recordRow
	l.purge, l.err = v.findPrefixVersion(key)
	_, err := v.loadSummary(key, &l.summary)
	l.err = errors.Join(l.err, err, null.load(v, key))
	for _, position := range changed {
		l.isChanged[position] = true
	}
	for _, position := range slices.Concat(changed, selected) {
		l.loadVersion(position)
	}
	for index := range pending { // A pending version counts only while it has no row.
		if record := &pending[index].Record; record.IsVisible() {
			l.loadVersion(record.GetPosition())
		}
	}
	for _, edit := range edits {
		l.loadTargets(edit.Version)
		if l.loadVersion(edit.Found); edit.isSelfCopy() {
			l.visitVersions(edit.getCopyPosition(), object.Version{}, func(past *pastVersion) bool { return past.position.Compare(edit.Found) > 0 })
		}
	}
	if null.Record.Content.Flags&object.ContentIsImplicitMarker != 0 {
		l.loadTargets(null.Record.Content.Version)
	}
	for checkedCount := 0; checkedCount < len(l.versions); { // The loop adds versions.
		past := l.versions[checkedCount]
		if checkedCount++; past.record.Content.Flags&object.ContentIsImplicitMarker != 0 {
			l.loadTargets(past.position.Version)
		}
	}
	nullRow := &pastVersion{key: key, position: null.Record.GetPosition(), record: null.Record}
	nullRow.applyRemoval(removals[key])
	versions := v.addPendingVersions(key, slices.Insert(l.versions, 0, nullRow), l.purge, pending)
	slices.SortStableFunc(versions, compareHighestFirst)
	return keyHistory{versions: versions, nullRow: nullRow}, l.err
}

// loadVersion returns nil after an error, or if there is no row at position.
func (l *historyLoader) loadVersion(position object.VersionID) *pastVersion {
	past, isLoaded := l.loaded[position]
	if isLoaded || l.err != nil || position == (object.VersionID{}) {
		return past
	}
	var stored storedRecord
	rowKey := makeRecordKey(l.key.MakeVersionKey(position))
	var found bool
	if found, l.err = getValue(l.source.rows, rowKey, &stored); found && l.err == nil {
		if past = newPastVersion(rowKey, &stored, l.removals, l.purge); past.hasExisted() {
			l.versions = append(l.versions, past)
		}
	}
	l.loaded[position] = past
	return past
}

// visitVersions loads the rows from position down whose stored lifetime ends after write, until visit returns false.
func (l *historyLoader) visitVersions(position object.VersionID, write object.Version, visit func(*pastVersion) bool) {
	for isFirst := true; l.err == nil; isFirst = false {
		position, l.err = l.index.findPosition(position, isFirst, write)
		if past := l.loadVersion(position); past == nil || !visit(past) {
			return
		}
	}
}

// loadTargets loads the version that is current at write, and the one that was before the changes.
func (l *historyLoader) loadTargets(write object.Version) {
	l.visitVersions(object.VersionID{Version: write}, write, func(past *pastVersion) bool {
		isPurged := write.After(l.purge) && l.purge.After(past.position.GetOrigin()) // So is every version beneath it.
		return !isPurged && (l.isChanged[past.position] || past.isNull() || !past.existedAt(write))
	})
	for _, position := range l.listNullTombstones(object.VersionID{Version: write}) { // It ends every null version beneath it.
		l.loadVersion(position)
	}
}

func (l *historyLoader) listNullTombstones(highest object.VersionID) (positions []object.VersionID) {
	if l.summary.mayHaveNullIndex && l.err == nil {
		positions, l.err = l.source.listFirstNullTombstones(l.key, highest, 1)
	}
	return positions
}
