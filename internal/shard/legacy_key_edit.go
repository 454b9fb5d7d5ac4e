package shard

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// A key edit of cluster version 2 applies to every version between its base, the version that it found, and itself.
// The edits of one base share a tombstone. Each cluster applies them when it has both the edit and the version.

// writeLegacyKeyEdit stores the given registers of w.Record at the last version issued.
func (w *Write) writeLegacyKeyEdit(tx *transaction, base object.Version, registers object.Registers) error {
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

// activateLegacyKeyEdit applies a key edit that has just been stored to the versions that the shard has.
func (tx *transaction) activateLegacyKeyEdit(editKey object.Key, edit *object.Record) error {
	key, base, latest := editKey.GetObjectKey(), editKey.GetVersion(), edit.GetLatestVersion()
	if err := tx.writeSentinel(key, latest); err != nil {
		return err
	}
	row, keys := new(recordRow), []object.Key{key}
	err := tx.scanNamedVersions(tx.getCursorSource(), key, func(record *object.Record) bool {
		keys = append(keys, key.MakeVersionKey(record.GetVersionID()))
		return record.Content.Version.After(base)
	})
	for index := 0; index < len(keys) && err == nil; index++ {
		if err = row.load(tx.getView(), keys[index]); err == nil {
			err = tx.storeEditedVersion(row, applyLegacyKeyEdit(row.Record, base, *edit))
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

// applyLegacyKeyEdits applies the key edits of its object to a version that the peer offers.
func (v view) applyLegacyKeyEdits(key object.Key, version *object.Record) error {
	if !v.state.LatestKeyEdit.After(version.Content.Version) || !key.IsObjectOrVersion() {
		return nil
	}
	key = key.GetObjectKey()
	cache := v.getEditCache(key)
	if found, err := cache.findSentinel(v); err != nil || !found {
		return err
	}
	if _, err := cache.listReportedEdits(v); err != nil || !cache.hasLegacyEdits {
		return err
	}
	edited := *version
	err := scanValues(v.rows, makeRecordKey(makeKeyEditSentinel(key)), makeRecordKey(makeFollowingKey(key.MakeKeyEditKey(object.Version{}))), func(rowKey []byte, edit *storedRecord) bool {
		edited = applyLegacyKeyEdit(edited, decodeRecordKey(rowKey).GetVersion(), edit.Record)
		return true
	})
	*version = edited
	return err
}

// applyLegacyKeyEdit returns version with the registers of edit, a key edit of cluster version 2, if it is above base.
func applyLegacyKeyEdit(version object.Record, base object.Version, edit object.Record) object.Record {
	// A null delete marker shares its record with the version that it replaces, which the peer may have edited already.
	isNull := version.IsVisible() && version.GetVersionID() == object.NullVersionID
	if (!version.HasContent() && !isNull) || !version.Content.Version.After(base) {
		return version
	}
	edited := edit.FindNewerRegisters(new(object.NewTombstone(edit.Content.Version)))
	edit.SetVersions(object.AllRegisters&^edited, object.Version{})
	return object.Merge(version, edit)
}

// restoreModifiedAt copies Headers.ModifiedAt from offered if merged has the same headers from a legacy key edit, which lacks
// that field. A self-copy of a null version writes both at one version. It reports whether it has changed merged.
func restoreModifiedAt(merged, offered *object.Record) bool {
	if !merged.IsVisible() || merged.Headers.Version != offered.Headers.Version || merged.Headers.ModifiedAt >= offered.Headers.ModifiedAt {
		return false
	}
	date := merged.GetDate()
	merged.Headers.ModifiedAt = offered.Headers.ModifiedAt
	merged.SetDate(date)
	return true
}
