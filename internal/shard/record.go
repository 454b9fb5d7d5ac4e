package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple storedRecord
//msgp:ignore recordRow

// storedRecord is the value of a record's row.
type storedRecord struct {
	Record        object.Record
	DirtyPosition uint64         // Of the object's latest entry in the dirty list; 0 if it never had one.
	IsRetained    bool           // A retained copy may share the content.
	Replaced      *replacedState // Nil unless a merge on the primary has changed the row, or a write has revoked grants. It needs release.VersionSettledKeys.
}

// recordRow is a record's row as loaded for a read or an update.
type recordRow struct {
	storedRecord
	key    object.Key
	rowKey []byte
	exists bool

	// The content in the table. Record differs while a prefix tombstone awaits its sweep.
	storedVersion      object.Version
	storedParts        []object.Part
	storedUsage        BucketUsage
	storedDigest       Digest
	storesDerivedEdits bool
	body               rowstore.Body
}

// load replaces r by the row of key, and reuses the memory of the previous row. It merges
// the prefix tombstones that cover key into Record, even if the row does not exist.
func (r *recordRow) load(source view, key object.Key) error {
	covering, err := source.findCoveringVersion(key)
	if err == nil && source.isKnownAbsent(key) {
		err = r.loadStored(noRows{}, key)
	} else if err == nil {
		err = r.loadStored(source.rows, key)
	}
	if err == nil && !r.exists && source.state.prefixes.UnsweptCount == 0 && key.GetNamespace() != object.NamespaceParts {
		covering, err = source.findPrefixVersion(key)
	}
	applyCoveringVersion(&r.Record, covering)
	return err
}

// loadStored is load without the prefix tombstones.
func (r *recordRow) loadStored(reader rowReader, key object.Key) error {
	r.key, r.rowKey = key, appendObjectKey(slices.Grow(r.rowKey[:0], objectKeyHeaderSize+len(key.Name)), prefixRecord, key)
	row, found, err := reader.Get(r.rowKey)
	if r.exists, r.body = found, row.Body; found {
		r.IsRetained = false // The first storage format lacks it.
		r.Replaced = nil     // The decoder would overwrite that of the previous row.
		err = decodeValue(r.rowKey, row, &r.storedRecord)
		r.storedUsage, r.storedDigest = measureRecord(&r.Record), digestRecord(key, &r.Record)
	} else {
		r.storedRecord, r.storedUsage, r.storedDigest = storedRecord{}, BucketUsage{}, Digest{}
	}
	r.storedVersion, r.storedParts, r.storesDerivedEdits = r.Record.Content.Version, r.Record.Content.Parts, r.Record.Underived != nil
	return err
}

// assumeTombstone makes a missing record a tombstone at stable, or at the prefix tombstone
// that covers it. It may have been collected, which a delayed offer must not undo.
func (r *recordRow) assumeTombstone(stable object.Version) {
	if !r.exists {
		r.Record = object.NewTombstone(object.MaxVersion(stable, r.Record.Content.Version))
	}
}

// loadRecord returns a row that is valid until the next call.
func (tx *transaction) loadRecord(key object.Key) (*recordRow, error) {
	return &tx.buffers.row, tx.buffers.row.load(tx.getView(), key)
}

func (tx *transaction) issueVersion() object.Version {
	tx.state.Version.Sequence++
	return tx.state.Version
}

// writeRecord issues the next version to all registers of record, which has no inline body, and stores it in row.
func (tx *transaction) writeRecord(row *recordRow, record object.Record, time int64) error {
	record.SetVersions(object.AllRegisters, tx.issueVersion())
	if err := tx.markDirty(row, &record, time); err != nil {
		return err
	}
	return tx.replaceRecord(row, &record, rowstore.Body{})
}

// replaceRecord stores record in row. If that changes the content, it holds or releases
// the previous content's blobs, and body becomes the inline body.
func (tx *transaction) replaceRecord(row *recordRow, record *object.Record, body rowstore.Body) error {
	replaced, err := tx.deriveReplacedState(row, record)
	if err != nil {
		return err
	}
	if err := tx.appendToFeed(row, record); err != nil {
		return err
	}
	if err := tx.holdMarker(row, record); err != nil {
		return err
	}
	if err := tx.recordDeleteDate(row, record); err != nil {
		return err
	}
	if record.Content.Version != row.storedVersion {
		tx.watches.recordReplacement(row.key, &row.Record)
		if err := tx.holdOrReleaseContent(row, &record.Content); err != nil {
			return err
		}
		row.body = body
		if row.key.IsObject() && !record.Content.Deleted {
			if err := tx.scheduleCeilingCollection(row.key, record.Content.Version); err != nil {
				return err
			}
		}
	}
	if (record.IsVisible() && !row.Record.IsVisible()) || isCompletion(record) {
		tx.emptyRanges.recordCreation(row.key)
	}
	tx.recordUncovering(row, record)
	tx.emptyNamespaces.Load().recordWrite(row.key)
	// record may share memory with the command, so row, which the next load overwrites, must not get it.
	tx.buffers.replacement = storedRecord{Record: *record, DirtyPosition: row.DirtyPosition, IsRetained: row.IsRetained, Replaced: replaced}
	tx.setRow(row.rowKey, &tx.buffers.replacement, row.body)
	tx.setUsage(row, measureRecord(record))
	tx.setDigest(row, digestRecord(row.key, record))
	if err := tx.updateSummary(row, record); err != nil {
		return err
	}
	if row.key.GetNamespace() == object.NamespaceKeyEdits || record.Content.Flags&object.ContentIsImplicitMarker != 0 {
		if err := tx.markUnsettled(row.key, record); err != nil {
			return err
		}
	}
	switch {
	case row.key.GetNamespace() == object.NamespacePrefixes:
		return tx.restartSweep(row, record.Content.Version)
	case record.Content.Deleted:
		if row.key.IsVersion() {
			tx.state.Dates.RemovedVersion = max(tx.state.Dates.RemovedVersion, record.GetDate().GetLatest())
		}
		return tx.scheduleCollection(row.key, record.GetLatestVersion())
	}
	return tx.scheduleUnboundErasure(row.key, record)
}

// removeRecord deletes row without leaving a tombstone.
func (tx *transaction) removeRecord(row *recordRow) error {
	if tx.onViolation != nil {
		tx.checkRemoval(row)
	}
	tx.deleteValue(row.rowKey)
	tx.setUsage(row, BucketUsage{})
	tx.setDigest(row, Digest{})
	if err := tx.updateSummary(row, nil); err != nil {
		return err
	}
	return tx.releaseContent(row)
}

func (tx *transaction) releaseContent(row *recordRow) error {
	if isMoved, err := tx.moveContentToRetained(row); err != nil || isMoved {
		return err
	}
	if err := tx.releaseBlobs(row.storedParts); err != nil {
		return err
	}
	return tx.releaseBody(row.body)
}
