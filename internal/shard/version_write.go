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
		err = w.loadReplacedVersion(tx, row)
	} else if err = row.load(tx.getView(), w.Key); err == nil {
		status, err = w.Condition.evaluateHistory(tx, row)
	}
	if err != nil || status != StatusApplied {
		return status, err
	}
	if w.mustAwaitSettlement(tx, &row.Record) {
		return StatusKeyUnsettled, nil
	}
	if status, err := w.checkKeyEditCount(tx, row); err != nil || status != StatusApplied {
		return status, err
	}
	result.Target = new(row.Record.Content.GetVersionInfo())
	if w.Key.IsVersion() { // It may be missing, or have yet to drain.
		id := w.Key.GetVersionID()
		result.Target.Version, result.Target.Source = id.Version, id.Source
		result.Target.Flags |= object.ContentHasVersionID
	}
	if w.Operation == OperationEdit {
		return w.editVersion(tx, row, result)
	}
	if status := w.Condition.evaluate(&row.Record); status != StatusApplied {
		return status, nil
	}
	if w.Operation == OperationEditLock {
		return w.editLock(tx, row, result)
	}
	if w.isSelfCopy() {
		return w.addSelfCopy(tx, row.Record, result)
	}
	if w.hasKeyUnits() && w.Key.IsVersion() && (isRemoval(w.Key, &row.Record) || (!row.exists && !w.Key.GetVersion().After(tx.state.Stable))) {
		result.Version = tx.issueVersion()
		return StatusApplied, nil // The earliest removal stays.
	}
	if w.Versioning == VersioningExact {
		if status, err := w.checkNullRemoval(tx, row); err != nil || status != StatusApplied {
			return status, err
		}
		if status, err := w.checkUncoveredVersion(tx, row, result); err != nil || status != StatusApplied {
			return status, err
		}
		return w.replaceContent(tx, row, &row.Record, w.selectRemovalFlags(&row.Record), result)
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
	if w.isSelfCopy() { // As the null version, it would replace one that has yet to drain.
		added.Source, added.Flags = *w.Record.Content.Source, object.ContentHasVersionID
	}
	if w.Operation == OperationDelete {
		added.Flags |= object.ContentIsDeleteMarker
	}
	row, err := tx.loadRecord(w.Key.MakeVersionKey(added.GetID()))
	if err != nil {
		return 0, err
	}
	*result.Target = added
	return w.replaceContent(tx, row, &current, added.Flags|w.selectImportFlags(&current), result)
}

// prepareNullVersion adds to the flags of content, which is about to replace the null version in row.
func (w *Write) prepareNullVersion(tx *transaction, row *recordRow, content *object.Content) error {
	if w.MayMissVersioning || (w.hasKeyUnits() && w.Versioning == VersioningSuspended) {
		content.Flags |= object.ContentMayCoverVersions
	}
	if w.MayMissVersioning && content.Deleted {
		if content.Flags |= object.ContentIsImplicitMarker; w.Record != nil {
			content.Owner = w.Record.Content.Owner
		}
	}
	if w.MayMissVersioning && row.Record.HasContent() {
		return tx.retainAsVersion(row)
	}
	return nil
}

// finishNullVersion updates the history of the key after content has replaced its null version.
func (w *Write) finishNullVersion(tx *transaction, replaced, content *object.Content) error {
	// No key edit lies between two null versions of one epoch, and orderNullVersions ends the first.
	hasSuccessor := content.Flags.MayCoverVersions() && content.Version.Epoch == replaced.Version.Epoch
	mayCoverCopy, err := w.mayCoverSelfCopy(tx, replaced)
	if err != nil {
		return err
	}
	if mayCoverCopy || (replaced.Flags.MayCoverVersions() && !hasSuccessor) {
		if err := tx.recordNullRemoval(w.Key, replaced, content.Version, w); err != nil {
			return err
		}
	}
	switch {
	case content.Flags&object.ContentIsImplicitMarker != 0:
		return tx.settleKey(w.Key)
	case w.hasKeyUnits() && w.Versioning == VersioningExact && w.mayBeStale(tx, &object.Record{}):
		if isEnded, err := w.hasEndedEarlierNulls(tx, replaced); isEnded || err != nil {
			return err
		}
		return tx.recordNullRemoval(w.Key, content, content.Version, w) // It also ends a null version that has yet to drain.
	}
	return nil
}

// mayCoverSelfCopy reports whether replaced, a null version from before its bucket had versioning, may be the target of a key edit and lie above
// the other cluster's self-copy of an earlier null version. Without a tombstone, the edit would reach that copy. It needs release.VersionSettledKeys.
func (w *Write) mayCoverSelfCopy(tx *transaction, replaced *object.Content) (bool, error) {
	if w.Versioning == VersioningOff || !tx.state.hasSummaries() || replaced.Deleted || replaced.Flags.MayCoverVersions() || replaced.Version == (object.Version{}) {
		return false, nil
	}
	if w.mayBeStale(tx, &object.Record{}) {
		return true, nil
	}
	return tx.getView().isUnsettled(w.Key)
}

// editVersion runs an OperationEdit on the version in row.
func (w *Write) editVersion(tx *transaction, row *recordRow, result *WriteResult) (WriteStatus, error) {
	content := row.Record.Content.GetVersionInfo()
	if w.Versioning != VersioningExact {
		return w.editCurrentVersion(tx, row, result)
	}
	if (w.Key.IsVersion() && !row.Record.IsVisible() && !w.mayVersionArrive(tx, row)) || content.Flags.IsDeleteMarker() {
		return StatusNoSuchKey, nil
	}
	return w.editRecord(tx, row, result)
}

// mayVersionArrive reports whether w names a version that row lacks, and that may yet drain in.
func (w *Write) mayVersionArrive(tx *transaction, row *recordRow) bool {
	if !w.Key.IsVersion() {
		return false
	}
	version := w.Key.GetVersion()
	return version.Epoch < w.Epoch && version.After(object.MaxVersion(row.Record.Content.Version, tx.state.Stable))
}

// evaluateHistory evaluates IfNoncurrent and IfOnlyVersion for the version in row. c may be nil.
func (c *Condition) evaluateHistory(tx *transaction, row *recordRow) (WriteStatus, error) {
	if c == nil || (!c.IfNoncurrent && !c.IfOnlyVersion) {
		return StatusApplied, nil
	}
	if c.IfNewer != nil {
		return c.IfNewer.evaluate(tx, row)
	}
	highestOther, err := tx.findHighestOtherVersion(row)
	if (c.IfNoncurrent && highestOther.Compare(row.Record.GetPosition()) <= 0) || (c.IfOnlyVersion && highestOther != (object.VersionID{})) {
		return StatusRecordChanged, err
	}
	return StatusApplied, err
}

// findHighestOtherVersion returns the position of the version that would be current without the one in row, or zero.
func (tx *transaction) findHighestOtherVersion(row *recordRow) (highestOther object.VersionID, err error) {
	var null recordRow
	key, version := row.key.GetObjectKey(), row.Record.Content.Version
	addOther := func(record *object.Record) (isSame bool) {
		if isSame = row.Record.IsVisible() && record.Content.Version == version; !isSame && record.IsVisible() && record.GetPosition().Compare(highestOther) > 0 {
			highestOther = record.GetPosition()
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
