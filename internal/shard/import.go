package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple ImportState ImportedVersion ImportRemovals

// MaxImportedVersionCount limits the versions of one key, because one command stores them all.
const MaxImportedVersionCount = 1000

// importFlags show that the key of a record has been imported.
const importFlags = object.ContentIsImported | object.ContentFollowsImport

// ImportState is what an import needs to know of one key.
type ImportState struct {
	HasRecord bool // The key has a version, a tombstone or a covering purge, so it is never imported again.
	// HasUserChange says that some write to the key was not an import, and MayLackVersions that it may have removed an imported version.
	HasUserChange, MayLackVersions bool
	Versions                       []ImportedVersion // Oldest first.
	// Removals, unless nil, replaces MayLackVersions. It is nil for a purged key, and from a release before cluster version 5.
	Removals *ImportRemovals
}

// ImportRemovals says which versions of a key users have removed. An import gives the versions of a key consecutive sequence numbers.
type ImportRemovals struct {
	Versions []object.Version // Of the removed named versions.
	Imported object.Version   // One of Versions that is known to have been imported, or zero.
	// ReplacesNull says that a user has written or removed the null version, and HasImported that a tombstone or a user's version shows that the key was imported.
	ReplacesNull, HasImported bool
}

// ImportedVersion is a version or a delete marker that has object.ContentIsImported.
type ImportedVersion struct {
	Info       object.VersionInfo
	ETag       string
	Size       int64
	ModifiedAt int64 // Unix milliseconds; zero if a user has replaced the headers.
}

// ReadImportState returns the state of the object key. Unless listsVersions is set, only HasRecord is valid.
func (s *Shard) ReadImportState(key object.Key, listsVersions bool) (ImportState, error) {
	source, release, err := s.openSnapshot()
	if err != nil {
		return ImportState{}, err
	}
	defer release()
	return source.readImportState(key, listsVersions)
}

// HasBucketRecords reports whether the shard has a version, a tombstone or a purge of bucket.
func (s *Shard) HasBucketRecords(bucket object.BucketID) (bool, error) {
	source, release, err := s.openSnapshot()
	if err != nil {
		return false, err
	}
	defer release()
	key := object.Key{Bucket: bucket}
	for _, namespaced := range []object.Key{key, key.MakeVersionPrefix(), key.MakePrefixKey()} {
		if found, err := source.mayHaveRecords(namespaced.Bucket); err != nil || found {
			return found, err
		}
	}
	return false, nil
}

func (v view) readImportState(key object.Key, listsVersions bool) (state ImportState, err error) {
	purge, err := v.findPrefixVersion(key)
	if err != nil {
		return state, err
	}
	var null recordRow
	if err := null.load(v, key); err != nil {
		return state, err
	}
	if listsVersions && purge == (object.Version{}) {
		state.Removals = new(ImportRemovals)
	}
	if null.Record.GetLatestVersion() != (object.Version{}) {
		state.addRecord(&null.Record)
		state.Removals.addRecord(key, &null.Record)
	}
	err = v.scanStoredVersions(key, highestPosition, func(rowKey []byte, stored *storedRecord) bool {
		applyCoveringVersion(&stored.Record, purge)
		state.addRecord(&stored.Record)
		state.Removals.addRecord(decodeRecordKey(rowKey), &stored.Record)
		return listsVersions
	})
	slices.SortFunc(state.Versions, func(x, y ImportedVersion) int { return x.Info.Version.Compare(y.Info.Version) })
	return state, err
}

func (s *ImportState) addRecord(record *object.Record) {
	content := &record.Content
	s.HasRecord = true
	if !record.IsVisible() || content.Flags&object.ContentIsImported == 0 {
		s.HasUserChange = true
		s.MayLackVersions = s.MayLackVersions || !record.IsVisible() || content.Flags&object.ContentHasVersionID == 0
		return
	}
	version := ImportedVersion{Info: content.GetVersionInfo(), ETag: content.GetETag(), Size: content.Size}
	if record.Headers.Version == content.Version {
		version.ModifiedAt = record.Headers.ModifiedAt
	}
	s.HasUserChange = s.HasUserChange || record.GetLatestVersion() != content.Version
	s.Versions = append(s.Versions, version)
}

// addRecord includes the record of key, a version of the object. r may be nil.
func (r *ImportRemovals) addRecord(key object.Key, record *object.Record) {
	content := &record.Content
	switch {
	case r == nil:
		return
	case key.IsObject():
		r.ReplacesNull = content.Deleted || (record.IsVisible() && !content.Flags.IsImported())
	case content.Deleted:
		if r.Versions = append(r.Versions, key.GetVersion()); content.Flags.IsImported() {
			r.Imported = key.GetVersion()
		}
	}
	r.HasImported = r.HasImported || (content.Deleted && content.Flags.IsImported()) || content.Flags&object.ContentFollowsImport != 0
}

// selectRemovalFlags returns the flags of the tombstone with which w removes the version in record.
func (w *Write) selectRemovalFlags(record *object.Record) object.ContentFlags {
	if w.ClusterVersion < release.VersionRecoveryRules || w.Operation != OperationDelete {
		return 0
	}
	return record.Content.Flags & importFlags
}

// selectImportFlags returns the additional flags of the version that w adds above current. It can ship before the imported versions,
// and after a write-off only its flag tells it from a version that has precluded the import.
func (w *Write) selectImportFlags(current *object.Record) object.ContentFlags {
	if w.IsImportOpen && current.Content.Flags&importFlags != 0 {
		return object.ContentFollowsImport
	}
	return 0
}

// isNewImportedKey reports whether the unit has an imported version or its tombstone, and the key has no version here. Without the current
// version, any tombstone would make that key read as deleted, and keep it from being imported again after a write-off.
func (p *unitPlan) isNewImportedKey() bool {
	return !p.present.Record.IsVisible() && slices.ContainsFunc(p.merged, func(record object.Record) bool { return record.Content.Flags.IsImported() })
}

// importKey runs an OperationImport. It stores every version of Imported or none.
func (w *Write) importKey(tx *transaction, result *WriteResult) (WriteStatus, error) {
	if status, err := w.checkImport(tx); err != nil || status != StatusApplied {
		return status, err
	}
	var previous object.Record
	for index := range w.Imported {
		step := *w
		step.Operation, step.Record = OperationPut, &w.Imported[index]
		added := object.VersionInfo{Version: tx.state.Version, Flags: step.Record.Content.Flags}
		added.Version.Sequence++
		if added.Flags.IsDeleteMarker() {
			step.Operation = OperationDelete
		}
		if added.Flags&object.ContentHasVersionID != 0 {
			step.Versioning = VersioningEnabled
		} else if w.Versioning != VersioningOff {
			step.Versioning = VersioningSuspended
		}
		row, err := tx.loadRecord(w.Key.MakeVersionKey(added.GetID()))
		if err != nil {
			return 0, err
		}
		if status, err := step.replaceContent(tx, row, &previous, added.Flags|object.ContentIsImported, result); err != nil {
			return 0, err
		} else if status != StatusApplied {
			return 0, fmt.Errorf("version %d of an import has status %d after checkImport", index, status)
		}
		previous.Content.Version = added.Version
	}
	return StatusApplied, nil
}

// markSharedImportDate marks the date of record, one of w.Imported, if another of them with content has its second.
func (w *Write) markSharedImportDate(record *object.Record) {
	if w.ClusterVersion < release.VersionRecoveryRules || !record.HasContent() {
		return
	}
	date, sharingCount := record.GetDate(), 0
	for index := range w.Imported {
		if other := &w.Imported[index]; !other.Content.Flags.IsDeleteMarker() && object.GetNextSecond(other.Headers.ModifiedAt) == object.GetNextSecond(date.Time) {
			sharingCount++
		}
	}
	date.IsShared = sharingCount > 1
	record.SetDate(date)
}

func (w *Write) checkImport(tx *transaction) (WriteStatus, error) {
	if revision, err := loadImportRevision(tx.batch); err != nil || w.Revision < revision {
		return StatusBucketFenced, err // The import may have been closed, and the key's tombstone collected.
	}
	if state, err := tx.getView().readImportState(w.Key, false); err != nil || state.HasRecord {
		return StatusPreconditionFailed, err
	}
	if pending, err := tx.getView().loadPending(w.Key); err != nil || len(pending.Offers) > 0 || w.IsKeyUnsettled || w.MayMissVersioning {
		return StatusKeyUnsettled, err
	}
	for index := range w.Imported {
		if isComplete, err := areBlobsComplete(tx.batch, w.Imported[index].Content.Parts); err != nil || !isComplete {
			return StatusMissingChunks, err
		}
	}
	return StatusApplied, nil
}

func (w *Write) validateImport(bodySize int64) error {
	if count := len(w.Imported); count == 0 || count > MaxImportedVersionCount {
		return fmt.Errorf("an import has %d versions, expected 1 to %d", count, MaxImportedVersionCount)
	}
	if w.ClusterVersion < release.VersionSettledKeys || w.Lock != nil || w.Packed != nil || w.Condition != nil {
		return fmt.Errorf("an import needs cluster version %d, and cannot have a Lock, Packed or a Condition", release.VersionSettledKeys)
	}
	for index := range w.Imported {
		content := &w.Imported[index].Content
		switch {
		case content.Flags&^(object.ContentHasVersionID|object.ContentIsDeleteMarker) != 0, content.Flags != 0 && w.Versioning == VersioningOff:
			return fmt.Errorf("an imported version cannot have flags %d under versioning %d", content.Flags, w.Versioning)
		case content.Deleted || content.Source != nil || content.Lock != nil:
			return errors.New("an imported version cannot have Deleted, a Source or a Lock")
		case content.IsInline():
			if err := checkBodySize(content, bodySize); err != nil {
				return err
			}
			bodySize -= content.Size
		}
	}
	return nil
}
