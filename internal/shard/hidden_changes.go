package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// The first unit of a hot key brings its highest version, and the further ones add versions beneath that. Those change no
// target of a key edit. Unless they lie between a self-copy and its source, they change no other version at all.

// settleHiddenChanges is settleChanges without the history. It reports false, and does nothing, unless changes are of that kind. None of edits may be stable.
func (tx *transaction) settleHiddenChanges(key object.Key, edits keyEdits, changes keyChanges) (isSettled bool, err error) {
	if changes.needsFullHistory || changes.affectsEdits || len(changes.positions) == 0 || len(edits) == 0 || edits.hasCopyAround(changes.positions) {
		return false, nil
	}
	source := tx.getView()
	hiding, err := source.findHidingVersion(key, edits[0].Version)
	if err != nil || slices.MaxFunc(changes.positions, object.VersionID.Compare).Compare(hiding) >= 0 {
		return false, err
	}
	for _, edit := range edits {
		edit.target = hiding // The target may be higher. The changed versions depend only on its being above them.
	}
	tree := buildEditTree(edits)
	for _, position := range changes.positions {
		var row recordRow
		if err := row.loadStored(tx.batch, key.MakeVersionKey(position)); err != nil {
			return false, err
		}
		if err := tx.settleVersion(&pastVersion{key: row.key, position: position, record: row.Record}, tree, 0); err != nil {
			return false, err
		}
	}
	return true, nil
}

// hasCopyAround reports whether one of positions is a self-copy among edits, its source, or between the two.
func (edits keyEdits) hasCopyAround(positions []object.VersionID) bool {
	return slices.ContainsFunc(edits, func(edit *keyEdit) bool {
		return edit.isSelfCopy() && slices.ContainsFunc(positions, func(position object.VersionID) bool {
			return position.Compare(edit.Found) >= 0 && position.Compare(edit.getCopyPosition()) <= 0
		})
	})
}

// findHidingVersion returns the position of a named version of the object key that has existed since before write. It returns zero if the first row that it
// reads is none, if a purge covers the object, or if a plain delete may be a delete marker, which depends on every version beneath it.
func (v view) findHidingVersion(key object.Key, write object.Version) (hiding object.VersionID, err error) {
	if purge, err := v.findPrefixVersion(key); err != nil || purge != (object.Version{}) {
		return hiding, err
	}
	var summary versionSummary
	if isKnown, err := v.loadSummary(key, &summary); !isKnown || summary.mayHaveNullIndex {
		return hiding, err
	}
	var null recordRow
	if err := null.load(v, key); err != nil || null.Record.Content.Flags&object.ContentIsImplicitMarker != 0 {
		return hiding, err
	}
	err = v.scanStoredVersions(key, object.VersionID{Version: write}, func(_ []byte, stored *storedRecord) bool {
		if record := &stored.Record; record.IsVisible() && write.After(record.Content.Version) {
			hiding = record.GetPosition()
		}
		return false
	})
	return hiding, err
}
