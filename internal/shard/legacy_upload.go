package shard

import (
	"errors"

	"github.com/epochstore/epochstore/internal/migrate"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
)

//msgp:vartuple ConvertUpload

func (tx *transaction) createLocalUpload(w *Write) {
	tx.batch.SetValue(rowkey.MakeLocalUpload(w.Key, *w.UploadID), &object.Upload{Key: w.Key, ID: *w.UploadID, CreatedAt: w.Time, Record: *w.Record})
}

func (tx *transaction) getLocalUploads() migrate.LocalUploads {
	return migrate.LocalUploads{Batch: tx.batch, Blobs: &tx.blobs}
}

// convertLocalUploadError returns the status for a result of migrate.LocalUploads.
func convertLocalUploadError(err error) (WriteStatus, error) {
	switch {
	case errors.Is(err, migrate.ErrNoSuchUpload):
		return StatusNoSuchUpload, nil
	case errors.Is(err, migrate.ErrInvalidPart):
		return StatusInvalidPart, nil
	case errors.Is(err, migrate.ErrMissingChunks):
		return StatusMissingChunks, nil
	}
	return StatusApplied, err
}

func (tx *transaction) removeLocalUpload(key object.Key, id object.UploadID, keptParts []object.Part) (WriteStatus, error) {
	return convertLocalUploadError(tx.getLocalUploads().Remove(key, id, keptParts))
}

// sweepLocalUpload removes the upload at rowKey if a prefix tombstone covers it, and otherwise
// returns it. Every prefix tombstone is later than every local upload.
func (tx *transaction) sweepLocalUpload(rowKey []byte) (*object.Upload, error) {
	upload := new(object.Upload)
	if found, err := rowcodec.GetValue(tx.batch, rowKey, upload); err != nil || !found {
		return nil, err
	}
	if covering, err := tx.getView().findPrefixVersion(upload.Key); err != nil || covering == (object.Version{}) {
		return upload, err
	}
	_, err := tx.removeLocalUpload(upload.Key, upload.ID, nil)
	return nil, err
}

// ConvertUpload replaces a local upload (see package migrate) by records, which replicate. It has no effect
// unless the cluster holds the shard's epoch, and no result.
type ConvertUpload struct {
	Key  object.Key
	ID   object.UploadID
	Time int64 // As in Write.
}

func (c *ConvertUpload) apply(tx *transaction) (any, error) {
	upload, err := tx.sweepLocalUpload(rowkey.MakeLocalUpload(c.Key, c.ID))
	if err != nil || upload == nil || !tx.holdsEpoch() {
		return nil, err
	}
	if err := tx.createUpload(upload, c.Time); err != nil {
		return nil, err
	}
	for index := range upload.MaxPartNumber {
		var uploaded object.UploadedPart
		found, err := rowcodec.GetValue(tx.batch, rowkey.MakeLocalPart(c.ID, index+1), &uploaded)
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

// ListLocalUploads is migrate.ListLocalUploads on the applied state.
func (s *Shard) ListLocalUploads(prefix *object.Key) ([]object.Upload, error) {
	return migrate.ListLocalUploads(s.table.Load(), prefix)
}
