package shard

import (
	"bytes"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:tuple Upload UploadedPart ExpireUpload

// Upload is a multipart upload in progress. It exists only in the cluster where
// it was created; the completed object replicates like any other.
type Upload struct {
	Key           object.Key
	ID            object.UploadID
	CreatedAt     int64         // Unix milliseconds.
	Record        object.Record // As given to OperationCreateUpload.
	MaxPartNumber uint16
}

// UploadedPart is one part of an Upload.
type UploadedPart struct {
	Part       object.Part
	MD5        [16]byte
	ModifiedAt int64 // Unix milliseconds.
}

func (tx *transaction) createUpload(w *Write) {
	tx.setValue(makeUploadKey(w.Key, *w.UploadID), &Upload{Key: w.Key, ID: *w.UploadID, CreatedAt: w.Time, Record: *w.Record})
}

func (tx *transaction) putPart(key object.Key, id object.UploadID, uploaded *UploadedPart) (WriteStatus, error) {
	var upload Upload
	uploadKey := makeUploadKey(key, id)
	if found, err := getValue(tx.batch, uploadKey, &upload); err != nil || !found {
		return StatusNoSuchUpload, err
	}
	if status, err := tx.referenceBlobs([]object.Part{uploaded.Part}); err != nil || status != StatusApplied {
		return status, err
	}
	if err := tx.removePart(id, uploaded.Part.Number, true); err != nil {
		return 0, err
	}
	tx.setValue(makePartKey(id, uploaded.Part.Number), uploaded)
	upload.MaxPartNumber = max(upload.MaxPartNumber, uploaded.Part.Number)
	tx.setValue(uploadKey, &upload)
	return StatusApplied, nil
}

func (tx *transaction) removePart(id object.UploadID, number uint16, releasesBlob bool) error {
	var uploaded UploadedPart
	partKey := makePartKey(id, number)
	if found, err := getValue(tx.batch, partKey, &uploaded); err != nil || !found {
		return err
	}
	tx.batch.Delete(partKey)
	if !releasesBlob {
		return nil
	}
	return tx.releaseBlobs([]object.Part{uploaded.Part})
}

// removeUpload ends an upload. The blobs of keptParts stay referenced, for the
// completed object; the others are released.
func (tx *transaction) removeUpload(key object.Key, id object.UploadID, keptParts []object.Part) (WriteStatus, error) {
	var upload Upload
	uploadKey := makeUploadKey(key, id)
	if found, err := getValue(tx.batch, uploadKey, &upload); err != nil || !found {
		return StatusNoSuchUpload, err
	}
	isKept := make(map[uint16]bool, len(keptParts))
	for _, part := range keptParts {
		var uploaded UploadedPart
		if found, err := getValue(tx.batch, makePartKey(id, part.Number), &uploaded); err != nil || !found || uploaded.Part.Blob != part.Blob {
			return StatusInvalidPart, err
		}
		isKept[part.Number] = true
	}
	for index := range upload.MaxPartNumber {
		if err := tx.removePart(id, index+1, !isKept[index+1]); err != nil {
			return 0, err
		}
	}
	tx.batch.Delete(uploadKey)
	return StatusApplied, nil
}

// ExpireUpload discards an abandoned upload, whatever the cluster's role. It has no result.
type ExpireUpload struct {
	Key object.Key
	ID  object.UploadID
}

func (e *ExpireUpload) apply(tx *transaction) (any, error) {
	_, err := tx.removeUpload(e.Key, e.ID, nil)
	return nil, err
}

// GetUpload returns the upload, or nil if it does not exist.
func (s *Shard) GetUpload(key object.Key, id object.UploadID) (*Upload, error) {
	upload := new(Upload)
	if found, err := getValue(s.table.Load(), makeUploadKey(key, id), upload); err != nil || !found {
		return nil, err
	}
	return upload, nil
}

// ListParts returns up to limit parts of an upload, with numbers above after.
func (s *Shard) ListParts(id object.UploadID, after uint16, limit int) ([]UploadedPart, error) {
	var parts []UploadedPart
	lower := makePartKey(id, after)
	err := scanValues(s.table.Load(), append(lower, 0), makeUpperBound(bytes.Clone(lower[:1+len(id)])), func(_ []byte, part *UploadedPart) bool {
		if len(parts) < limit {
			parts = append(parts, *part)
		}
		return len(parts) < limit
	})
	return parts, err
}

// ScanUploads visits the uploads of every key from from on, ordered by bucket,
// name and ID, until visit returns false.
func (s *Shard) ScanUploads(from object.Key, visit func(*Upload) bool) error {
	return scanValues(s.table.Load(), appendObjectKey(nil, prefixUpload, from), []byte{prefixUpload + 1}, func(_ []byte, upload *Upload) bool {
		return visit(upload)
	})
}
