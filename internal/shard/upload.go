package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple Upload UploadedPart DatedSource

// A multipart upload is a record without a body in object.NamespaceUploads, and each part is
// a record with one blob in object.NamespaceParts. The completed object refers to the same blobs.
//
// A completion gives the object and the upload's tombstone one version. They ship
// separately, but take effect together in either order: the object's merge ends the upload,
// and a tombstone that names its upload in Content.Upload leaves it open until the object is there.

// Upload is a multipart upload in progress.
type Upload struct {
	Key           object.Key // Of the object.
	ID            object.UploadID
	CreatedAt     int64         // Unix milliseconds.
	Record        object.Record // As given to OperationCreateUpload.
	MaxPartNumber uint16        // Set only in a local upload.
}

// UploadedPart is one part of an Upload.
type UploadedPart struct {
	Part       object.Part
	MD5        [16]byte
	ModifiedAt int64 // Unix milliseconds.
	// HasUndrainedSource marks a copy of an object that was read while an epoch was undrained.
	HasUndrainedSource bool
	DatedSource        DatedSource
	SelfCopyRange      *SelfCopyRange // It needs release.VersionSettledKeys.
}

// DatedSource is zero unless a part was copied under a condition on the date alone, which several contents can satisfy.
type DatedSource struct {
	NameHash uint64   // Of the source's bucket, key and version ID, and of the date.
	MD5      [16]byte // Of the content that the copy read.
}

// datedSourceHeaderName names the header of a part's record that holds its encoded DatedSource.
const datedSourceHeaderName = "dated-source"

func findDatedSource(headers []object.Pair) (source DatedSource) {
	if index := slices.IndexFunc(headers, func(header object.Pair) bool { return header.Name == datedSourceHeaderName }); index >= 0 {
		_, _ = source.UnmarshalMsg([]byte(headers[index].Value)) // writePart has encoded it.
	}
	return source
}

// undrainedSourceHeader stores HasUndrainedSource among the headers of a part's record.
var undrainedSourceHeader = object.Pair{Name: "undrained-source"}

// describeUpload returns the open upload that has the given key and record.
func describeUpload(key object.Key, record *object.Record) *Upload {
	upload := &Upload{Key: key.GetObjectKey(), ID: key.GetUploadID(), CreatedAt: record.Headers.ModifiedAt, Record: *record}
	upload.Record.Content.Deleted, upload.Record.Content.Upload = false, nil
	return upload
}

// loadUpload loads the upload with the given key into row, and reports whether it is open.
func (v view) loadUpload(row *recordRow, key object.Key) (bool, error) {
	if err := row.load(v, key); err != nil {
		return false, err
	}
	return v.isListed(key, &row.Record)
}

// isListed reports whether record is a visible object or an open upload.
func (v view) isListed(key object.Key, record *object.Record) (bool, error) {
	if !isCompletion(record) {
		return record.IsVisible(), nil
	}
	var completed recordRow
	err := completed.load(v, key.GetObjectKey().MakeVersionKey(record.GetVersionID()))
	return record.Content.Version.After(object.MaxVersion(completed.Record.Content.Version, v.state.Stable)), err
}

// isCompletion reports whether record is the tombstone of a completed upload.
func isCompletion(record *object.Record) bool {
	return record.Content.Deleted && record.Content.Upload != nil
}

// keepUploadEnded turns completion, which is about to replace row, into a plain tombstone unless the upload in row is open.
func (v view) keepUploadEnded(row *recordRow, completion *object.Record) error {
	isOpen, err := v.isListed(row.key, &row.Record)
	if !isOpen {
		completion.Content.Upload = nil
	}
	return err
}

// isPartRemoval reports whether offer is a part that the end of its upload has covered. A merge ignores it, because
// it could overtake the completed object. The receiver removes the part itself once the upload has ended there.
func isPartRemoval(offer *Offer) bool {
	return offer.Key.GetNamespace() == object.NamespaceParts && offer.Record.Content.Deleted
}

// makeCompletion returns the tombstone of the upload in row that produced content.
func makeCompletion(row *recordRow, content *object.Content) *object.Record {
	completion := row.Record
	completion.Content.Deleted, completion.Content.Upload, completion.Content.Flags = true, content.Upload, content.Flags
	completion.SetVersions(object.AllRegisters, content.Version)
	return &completion
}

func (w *Write) startUpload(tx *transaction) (WriteStatus, error) {
	row, err := tx.loadRecord(w.Key)
	if err == nil && w.hasKeyUnits() && w.Versioning != VersioningOff {
		err = tx.loadCurrentVersion(tx.getCursorSource(), row, w.Key)
	}
	if err != nil {
		return 0, err
	}
	if status := w.Condition.evaluate(&row.Record); status != StatusApplied {
		return status, nil
	}
	return StatusApplied, tx.createUpload(&Upload{Key: w.Key, ID: *w.UploadID, CreatedAt: w.Time, Record: *w.Record}, w.Time)
}

func (tx *transaction) createUpload(upload *Upload, time int64) error {
	row, err := tx.loadRecord(upload.Key.MakeUploadKey(upload.ID))
	if err != nil {
		return err
	}
	record := upload.Record
	record.Headers.ModifiedAt = upload.CreatedAt
	return tx.writeRecord(row, record, time)
}

func (tx *transaction) putPart(key object.Key, id object.UploadID, uploaded *UploadedPart, time int64) (WriteStatus, error) {
	uploadKey := key.MakeUploadKey(id)
	isOpen, err := tx.getView().loadUpload(&tx.buffers.row, uploadKey)
	if err != nil {
		return 0, err
	}
	if !isOpen {
		return tx.putLocalPart(key, id, uploaded)
	}
	return tx.writePart(uploadKey, uploaded, time)
}

func (tx *transaction) writePart(uploadKey object.Key, uploaded *UploadedPart, time int64) (WriteStatus, error) {
	record := object.Record{
		Content: object.Content{Size: uploaded.Part.Size, MD5: uploaded.MD5, Parts: []object.Part{uploaded.Part}},
		Headers: object.Headers{ModifiedAt: uploaded.ModifiedAt},
	}
	if uploaded.HasUndrainedSource {
		record.Headers.Values = []object.Pair{undrainedSourceHeader}
	}
	if uploaded.DatedSource != (DatedSource{}) {
		record.Headers.Values = append(record.Headers.Values, object.Pair{Name: datedSourceHeaderName, Value: string(codec.Encode(&uploaded.DatedSource))})
	}
	if uploaded.SelfCopyRange != nil {
		record.Headers.Values = append(record.Headers.Values, object.Pair{Name: selfCopyRangeHeaderName, Value: string(codec.Encode(uploaded.SelfCopyRange))})
	}
	if status, err := tx.referenceBlobs(record.Content.Parts); err != nil || status != StatusApplied {
		return status, err
	}
	row, err := tx.loadRecord(uploadKey.MakePartKey(uploaded.Part.Number))
	if err != nil {
		return 0, err
	}
	return StatusApplied, tx.writeRecord(row, record, time)
}

func (tx *transaction) abortUpload(key object.Key, id object.UploadID, time int64) (WriteStatus, error) {
	row := &tx.buffers.row
	isOpen, err := tx.getView().loadUpload(row, key.MakeUploadKey(id))
	if err != nil {
		return 0, err
	}
	if !isOpen {
		return tx.removeLocalUpload(key, id, nil)
	}
	return StatusApplied, tx.writeRecord(row, object.NewTombstone(object.Version{}), time)
}

// attachUploadedParts makes content, which completes an upload of key, refer to the blobs of its parts.
func (tx *transaction) attachUploadedParts(key object.Key, content *object.Content) (WriteStatus, error) {
	row, uploadKey := new(recordRow), key.MakeUploadKey(*content.Upload)
	isOpen, err := tx.getView().loadUpload(row, uploadKey)
	if err != nil {
		return 0, err
	}
	if !isOpen {
		return tx.removeLocalUpload(key, *content.Upload, content.Parts)
	}
	for _, part := range content.Parts {
		err := row.loadStored(tx.batch, uploadKey.MakePartKey(part.Number))
		if stored := row.Record.Content.Parts; err != nil || len(stored) == 0 || stored[0].Blob != part.Blob {
			return StatusInvalidPart, err
		}
	}
	return tx.referenceBlobs(content.Parts)
}

// endCompletedUpload ends the upload, if any, that produced the content of object key.
// write is nil for content that is merged. It reuses the row of loadRecord.
func (tx *transaction) endCompletedUpload(key object.Key, content *object.Content, write *Write) error {
	if content.Upload == nil || !key.IsObjectOrVersion() {
		return nil
	}
	row, err := tx.loadRecord(key.GetObjectKey().MakeUploadKey(*content.Upload))
	replacesCompletion := write != nil && write.hasKeyUnits() && isCompletion(&row.Record) // The peer's, whose object has yet to arrive.
	if err != nil || (!row.Record.IsVisible() && !replacesCompletion) {
		return err
	}
	completion := makeCompletion(row, content)
	if write != nil { // The object may be replaced before it ships.
		if err := tx.markDirty(row, completion, write.Time); err != nil {
			return err
		}
		if err := tx.moveBacklogBytes(key, content); err != nil {
			return err
		}
	}
	return tx.replaceRecord(row, completion, rowstore.Body{})
}

// moveBacklogBytes makes the backlog count each byte of a completed upload once. The dirty entry of
// key, an object or a version, takes over the parts whose entries are unclaimed. The others have shipped, or are shipping.
func (tx *transaction) moveBacklogBytes(key object.Key, content *object.Content) error {
	var size int64
	row, uploadKey := new(recordRow), key.GetObjectKey().MakeUploadKey(*content.Upload)
	for _, part := range content.Parts {
		err := row.loadStored(tx.batch, uploadKey.MakePartKey(part.Number))
		if err == nil && row.DirtyPosition >= tx.state.Claimed {
			size, err = size+part.Size, tx.updateDirty(row.DirtyPosition, 0, ContentUnknown)
		}
		if err != nil {
			return err
		}
	}
	if err := row.loadStored(tx.batch, key); err != nil {
		return err
	}
	return tx.updateDirty(row.DirtyPosition, size, ContentUnknown)
}

// ReadUpload returns an open upload and up to limit of its parts, with numbers above
// after. It returns nil if there is no such upload.
func (s *Shard) ReadUpload(key object.Key, id object.UploadID, after uint16, limit int) (*Upload, []UploadedPart, error) {
	upload, parts, err := s.readLocalUpload(key, id, after, limit) // First, because it can turn into records.
	if err != nil || upload != nil {
		return upload, parts, err
	}
	// The parts are read first: an upload that is open afterwards had not yet lost them.
	uploadKey := key.MakeUploadKey(id)
	if limit > 0 {
		if parts, err = s.listParts(uploadKey, after, limit); err != nil {
			return nil, nil, err
		}
	}
	var row recordRow
	if isOpen, err := s.getView().loadUpload(&row, uploadKey); err != nil || !isOpen {
		return nil, nil, err
	}
	return describeUpload(uploadKey, &row.Record), parts, nil
}

func (s *Shard) listParts(uploadKey object.Key, after uint16, limit int) (parts []UploadedPart, err error) {
	lower := append(makeRecordKey(uploadKey.MakePartKey(after)), 0)
	err = scanValues(s.table.Load(), lower, makeRecordKey(makePartsEnd(uploadKey)), func(_ []byte, stored *storedRecord) bool {
		if record := &stored.Record; record.IsVisible() {
			parts = append(parts, UploadedPart{
				Part: record.Content.Parts[0], MD5: record.Content.MD5, ModifiedAt: record.Headers.ModifiedAt,
				HasUndrainedSource: slices.Contains(record.Headers.Values, undrainedSourceHeader), DatedSource: findDatedSource(record.Headers.Values),
				SelfCopyRange: findSelfCopyRange(record.Headers.Values),
			})
		}
		return len(parts) < limit
	})
	return parts, err
}
