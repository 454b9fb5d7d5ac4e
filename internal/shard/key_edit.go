package shard

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// An edit without a version ID changes the current version. While an older epoch is undrained, that may
// be stale: a version that drains in above it would undo a "make private". So the edit is also stored as a
// key edit, which applies to every version between its base, the version that it found, and itself.
//
// A key edit is a tombstone in object.NamespaceKeyEdits with the edited registers beside it, so it ships and is
// collected like any other. Each cluster applies it when it has both the edit and the version.

// editCurrentVersion runs an OperationEdit on the result of loadCurrentVersion.
func (w *Write) editCurrentVersion(tx *transaction, row *recordRow, result *WriteResult) (WriteStatus, error) {
	var base object.Version
	if row.Record.IsVisible() {
		base = row.Record.Content.Version
	}
	mayBeStale := base.Epoch < w.Epoch && tx.state.Stable.GetLastEndedEpoch()+1 < w.Epoch
	registers := w.selectRegisters(&row.Record)
	switch {
	case row.Record.HasContent():
		if status, err := w.editRecord(tx, row, result); err != nil || status != StatusApplied || !mayBeStale || w.EditFlags&EditBound != 0 {
			return status, err
		}
	case mayBeStale && w.EditFlags&EditAllowsAbsentKey != 0:
		tx.state.Version.Sequence++
		result.Version, result.Target = tx.state.Version, nil
	default:
		return StatusNoSuchKey, nil
	}
	return StatusApplied, w.writeKeyEdit(tx, base, registers)
}

// writeKeyEdit stores the given registers of w.Record at the last version issued.
func (w *Write) writeKeyEdit(tx *transaction, base object.Version, registers object.Registers) error {
	row, err := tx.loadRecord(w.Key.MakeKeyEditKey(base))
	if err != nil {
		return err
	}
	row.assumeTombstone(tx.state.Stable)
	w.Record.SetVersions(object.AllRegisters, object.Version{})
	w.Record.SetVersions(registers, tx.state.Version)
	if err := tx.markDirty(row, w.Record, w.Time); err != nil {
		return err
	}
	return tx.replaceRecord(row, new(object.Merge(row.Record, *w.Record)), rowstore.Body{})
}

// makeKeyEditSentinel returns the key of a tombstone that exists while the object has key edits. It
// precedes them, is local to the cluster, and lets a merge rule them out without an iterator.
func makeKeyEditSentinel(key object.Key) object.Key { return key.MakeKeyEditKey(object.HighestVersion) }

// activateKeyEdit applies a key edit that has just been stored to the versions that the shard has.
func (tx *transaction) activateKeyEdit(editKey object.Key, edit *object.Record) error {
	key, base, latest := editKey.GetObjectKey(), editKey.GetVersion(), edit.GetLatestVersion()
	tx.state.LatestKeyEdit = object.MaxVersion(tx.state.LatestKeyEdit, latest)
	row, keys := new(recordRow), []object.Key{key}
	if err := row.loadStored(tx.batch, makeKeyEditSentinel(key)); err != nil {
		return err
	}
	if err := tx.replaceRecord(row, new(object.NewTombstone(tx.state.LatestKeyEdit)), rowstore.Body{}); err != nil {
		return err
	}
	err := tx.scanNamedVersions(tx.getCursorSource(), key, func(record *object.Record) bool {
		keys = append(keys, key.MakeVersionKey(object.VersionID(record.Content.Version)))
		return record.Content.Version.After(base)
	})
	for index := 0; index < len(keys) && err == nil; index++ {
		if err = row.load(tx.getView(), keys[index]); err == nil {
			err = tx.storeEditedVersion(row, applyKeyEdit(row.Record, base, *edit))
		}
	}
	return err
}

func (tx *transaction) storeEditedVersion(row *recordRow, edited object.Record) error {
	if edited.Unbound == nil && edited.GetVersions() == row.Record.GetVersions() {
		return nil
	}
	edited.SetDate(row.Record.GetDate())
	if err := tx.retainOverwritten(row, &edited); err != nil {
		return err
	}
	return tx.replaceRecord(row, &edited, rowstore.Body{})
}

// applyKeyEdits applies the key edits of its object to a version that the peer offers.
func (v view) applyKeyEdits(key object.Key, version *object.Record) error {
	if !v.state.LatestKeyEdit.After(version.Content.Version) || !key.IsObjectOrVersion() {
		return nil
	}
	key = key.GetObjectKey()
	sentinel := makeRecordKey(makeKeyEditSentinel(key))
	if _, found, err := v.rows.Get(sentinel); err != nil || !found {
		return err
	}
	edited := *version
	err := scanValues(v.rows, sentinel, makeRecordKey(makeFollowingKey(key.MakeKeyEditKey(object.Version{}))), func(rowKey []byte, edit *storedRecord) bool {
		edited = applyKeyEdit(edited, decodeRecordKey(rowKey).GetVersion(), edit.Record)
		return true
	})
	*version = edited
	return err
}

// applyKeyEdit returns version with the registers of edit, if it is above base.
func applyKeyEdit(version object.Record, base object.Version, edit object.Record) object.Record {
	// A null delete marker shares its record with the version that it replaces, which the peer may have edited already.
	isNull := version.IsVisible() && version.GetVersionID() == object.NullVersionID
	if !version.HasContent() && !isNull || !version.Content.Version.After(base) {
		return version
	}
	edited := edit.FindNewerRegisters(new(object.NewTombstone(edit.Content.Version)))
	edit.SetVersions(object.AllRegisters&^edited, object.Version{})
	return object.Merge(version, edit)
}
