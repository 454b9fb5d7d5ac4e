package shard

import "github.com/epochstore/epochstore/internal/object"

// Versioning selects the version that a put, delete or edit affects.
type Versioning uint8

// The values of Write.Versioning. They are part of the storage format.
const (
	VersioningOff Versioning = iota
	// VersioningEnabled makes a put add a version, a delete add a delete marker, and an edit change the current version.
	VersioningEnabled
	// VersioningSuspended is VersioningEnabled, except that what it adds replaces the null version.
	VersioningSuspended
	// VersioningExact makes a delete remove, and an edit change, the version whose key is Write.Key.
	VersioningExact
)

func (tx *transaction) getCursorSource() cursorSource {
	source := tx.makeCursorSource(tx.getView())
	source.isUncommitted = true
	return source
}

// changeVersion runs a put, delete or edit in a versioned bucket.
func (w *Write) changeVersion(tx *transaction, result *WriteResult) (status WriteStatus, err error) {
	row := &tx.buffers.row
	if w.Versioning != VersioningExact {
		err = tx.loadCurrentVersion(tx.getCursorSource(), row, w.Key)
	} else if err = row.load(tx.getView(), w.Key); err == nil {
		status, err = w.Condition.evaluateHistory(tx, row)
	}
	if err != nil || status != StatusApplied {
		return status, err
	}
	result.Target = new(row.Record.Content.GetVersionInfo())
	if w.Key.IsVersion() { // It may be missing, or have yet to drain.
		result.Target.Version = w.Key.GetVersion()
		result.Target.Flags |= object.ContentHasVersionID
	}
	if w.Operation == OperationEdit {
		return w.editVersion(tx, row, result)
	}
	if status := w.Condition.evaluate(&row.Record); status != StatusApplied {
		return status, nil
	}
	if w.Versioning == VersioningExact {
		return w.replaceContent(tx, row, &row.Record, 0, result)
	}
	return w.addVersion(tx, row.Record, result)
}

// addVersion stores a version or a delete marker above current.
func (w *Write) addVersion(tx *transaction, current object.Record, result *WriteResult) (WriteStatus, error) {
	added := object.VersionInfo{Version: tx.state.Version}
	added.Version.Sequence++
	if w.Versioning == VersioningEnabled {
		added.Flags |= object.ContentHasVersionID
	}
	if w.Operation == OperationDelete {
		added.Flags |= object.ContentIsDeleteMarker
	}
	row, err := tx.loadRecord(w.Key.MakeVersionKey(added.GetID()))
	if err != nil {
		return 0, err
	}
	*result.Target = added
	return w.replaceContent(tx, row, &current, added.Flags, result)
}

// editVersion runs an OperationEdit on the version in row.
func (w *Write) editVersion(tx *transaction, row *recordRow, result *WriteResult) (WriteStatus, error) {
	content := row.Record.Content.GetVersionInfo()
	if w.Versioning != VersioningExact {
		return w.editCurrentVersion(tx, row, result)
	}
	if w.Key.IsVersion() && !row.Record.IsVisible() {
		version := w.Key.GetVersion()
		if mayArrive := version.Epoch < w.Epoch && version.After(object.MaxVersion(content.Version, tx.state.Stable)); !mayArrive {
			return StatusNoSuchKey, nil
		}
	}
	if content.Flags.IsDeleteMarker() {
		return StatusNoSuchKey, nil
	}
	return w.editRecord(tx, row, result)
}

// evaluateHistory evaluates IfNoncurrent and IfOnlyVersion for the version in row. c may be nil.
func (c *Condition) evaluateHistory(tx *transaction, row *recordRow) (WriteStatus, error) {
	if c == nil || !c.IfNoncurrent && !c.IfOnlyVersion {
		return StatusApplied, nil
	}
	highestOther, err := tx.findHighestOtherVersion(row)
	if c.IfNoncurrent && !highestOther.After(row.Record.Content.Version) || c.IfOnlyVersion && highestOther != (object.Version{}) {
		return StatusRecordChanged, err
	}
	return StatusApplied, err
}

// findHighestOtherVersion returns the version that would be current without the one in row, or zero.
func (tx *transaction) findHighestOtherVersion(row *recordRow) (highestOther object.Version, err error) {
	var null recordRow
	key, version := row.key.GetObjectKey(), row.Record.Content.Version
	addOther := func(record *object.Record) (isSame bool) {
		if isSame = record.Content.Version == version; !isSame && record.IsVisible() {
			highestOther = object.MaxVersion(highestOther, record.Content.Version)
		}
		return isSame
	}
	if err := null.load(tx.getView(), key); err != nil {
		return highestOther, err
	}
	addOther(&null.Record)
	err = tx.scanNamedVersions(tx.getCursorSource(), key, addOther)
	return highestOther, err
}
