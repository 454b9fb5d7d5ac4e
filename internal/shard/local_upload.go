package shard

import (
	"bytes"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple ConvertUpload

// A local upload is a multipart upload in the first storage format: rows without versions, which
// do not replicate. Only log entries of that format create one. It keeps working as it is
// until the primary converts it to records.

func hasLocalUpload(reader rowReader, key object.Key, id object.UploadID) (bool, error) {
	_, found, err := reader.Get(makeLocalUploadKey(key, id))
	return found, err
}

func (tx *transaction) createLocalUpload(w *Write) {
	tx.setValue(makeLocalUploadKey(w.Key, *w.UploadID), &Upload{Key: w.Key, ID: *w.UploadID, CreatedAt: w.Time, Record: *w.Record})
}

func (tx *transaction) putLocalPart(key object.Key, id object.UploadID, uploaded *UploadedPart) (WriteStatus, error) {
	var upload Upload
	uploadKey := makeLocalUploadKey(key, id)
	if found, err := getValue(tx.batch, uploadKey, &upload); err != nil || !found {
		return StatusNoSuchUpload, err
	}
	if status, err := tx.referenceBlobs([]object.Part{uploaded.Part}); err != nil || status != StatusApplied {
		return status, err
	}
	if err := tx.removeLocalPart(id, uploaded.Part.Number, true); err != nil {
		return 0, err
	}
	tx.setValue(makeLocalPartKey(id, uploaded.Part.Number), uploaded)
	upload.MaxPartNumber = max(upload.MaxPartNumber, uploaded.Part.Number)
	tx.setValue(uploadKey, &upload)
	return StatusApplied, nil
}

func (tx *transaction) removeLocalPart(id object.UploadID, number uint16, releasesBlob bool) error {
	var uploaded UploadedPart
	partKey := makeLocalPartKey(id, number)
	if found, err := getValue(tx.batch, partKey, &uploaded); err != nil || !found {
		return err
	}
	tx.batch.Delete(partKey)
	if !releasesBlob {
		return nil
	}
	return tx.releaseBlobs([]object.Part{uploaded.Part})
}

// removeLocalUpload ends an upload. The blobs of keptParts stay referenced, for the
// completed object; the others are released.
func (tx *transaction) removeLocalUpload(key object.Key, id object.UploadID, keptParts []object.Part) (WriteStatus, error) {
	var upload Upload
	uploadKey := makeLocalUploadKey(key, id)
	if found, err := getValue(tx.batch, uploadKey, &upload); err != nil || !found {
		return StatusNoSuchUpload, err
	}
	isKept := make(map[uint16]bool, len(keptParts))
	for _, part := range keptParts {
		var uploaded UploadedPart
		if found, err := getValue(tx.batch, makeLocalPartKey(id, part.Number), &uploaded); err != nil || !found || uploaded.Part.Blob != part.Blob {
			return StatusInvalidPart, err
		}
		isKept[part.Number] = true
	}
	for index := range upload.MaxPartNumber {
		if err := tx.removeLocalPart(id, index+1, !isKept[index+1]); err != nil {
			return 0, err
		}
	}
	tx.batch.Delete(uploadKey)
	return StatusApplied, nil
}

// sweepLocalUpload removes the upload at rowKey if a prefix tombstone covers it, and otherwise
// returns it. Every prefix tombstone is later than every local upload.
func (tx *transaction) sweepLocalUpload(rowKey []byte) (*Upload, error) {
	upload := new(Upload)
	if found, err := getValue(tx.batch, rowKey, upload); err != nil || !found {
		return nil, err
	}
	if covering, err := tx.getView().findPrefixVersion(upload.Key); err != nil || covering == (object.Version{}) {
		return upload, err
	}
	_, err := tx.removeLocalUpload(upload.Key, upload.ID, nil)
	return nil, err
}

// ConvertUpload replaces a local upload by records, which replicate. Unless an AdoptUpload of the peer
// has written those, it needs the cluster to hold the shard's epoch. It has no result.
type ConvertUpload struct {
	Key  object.Key
	ID   object.UploadID
	Time int64 // As in Write.
}

func (c *ConvertUpload) apply(tx *transaction) (any, error) {
	upload, err := tx.sweepLocalUpload(makeLocalUploadKey(c.Key, c.ID))
	if err != nil || upload == nil {
		return nil, err
	}
	isAdopted, err := tx.getView().hasUploadRecord(upload)
	if err == nil && isAdopted {
		_, err = tx.removeLocalUpload(c.Key, c.ID, nil)
	}
	if err != nil || isAdopted || !tx.holdsEpoch() {
		return nil, err
	}
	if err := tx.createUpload(upload, c.Time); err != nil {
		return nil, err
	}
	for index := range upload.MaxPartNumber {
		var uploaded UploadedPart
		found, err := getValue(tx.batch, makeLocalPartKey(c.ID, index+1), &uploaded)
		if err == nil && found {
			_, err = tx.writePart(c.Key.MakeUploadKey(c.ID), &uploaded, c.Time)
		}
		if err != nil {
			return nil, err
		}
	}
	_, err = tx.removeLocalUpload(c.Key, c.ID, nil)
	return nil, err
}

// readLocalUpload is ReadUpload for a local upload.
func (s *Shard) readLocalUpload(key object.Key, id object.UploadID, after uint16, limit int) (*Upload, []UploadedPart, error) {
	table := s.table.Load()
	if found, err := hasLocalUpload(table, key, id); err != nil || !found {
		return nil, nil, err
	}
	var parts []UploadedPart
	lower := makeLocalPartKey(id, after)
	err := scanValues(table, append(lower, 0), makeUpperBound(bytes.Clone(lower[:1+len(id)])), func(_ []byte, part *UploadedPart) bool {
		if len(parts) < limit {
			parts = append(parts, *part)
		}
		return len(parts) < limit
	})
	if err != nil {
		return nil, nil, err
	}
	upload := new(Upload)
	if found, err := getValue(table, makeLocalUploadKey(key, id), upload); err != nil || !found {
		return nil, nil, err
	}
	return upload, parts, nil
}

// ListLocalUploads returns the local uploads under prefix, or all of them if prefix is nil, ordered by key and ID.
func (s *Shard) ListLocalUploads(prefix *object.Key) ([]Upload, error) {
	lower := []byte{prefixLocalUpload}
	if prefix != nil {
		lower = appendObjectKey(nil, prefixLocalUpload, *prefix)
	}
	var uploads []Upload
	err := scanValues(s.table.Load(), lower, makeUpperBound(lower), func(_ []byte, upload *Upload) bool {
		if prefix == nil || strings.HasPrefix(upload.Key.Name, prefix.Name) { // A name may contain the zero that precedes the ID.
			uploads = append(uploads, *upload)
		}
		return true
	})
	slices.SortStableFunc(uploads, func(x, y Upload) int { return x.Key.Compare(y.Key) })
	return uploads, err
}
