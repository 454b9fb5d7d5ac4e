package shard

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple AdoptUpload

// AdoptUpload writes a local upload of the standby, which can issue no versions, as records of the primary.
// It has no effect unless the cluster holds the shard's epoch, has every chunk, and has neither a record
// nor a purge of the upload. It has no result.
type AdoptUpload struct {
	Upload Upload
	Parts  []UploadedPart
	Time   int64 // As in Write.
}

// GetClusterVersion implements release.VersionedCommand.
func (*AdoptUpload) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

// ListBlobs returns the blob of each part.
func (c *AdoptUpload) ListBlobs() (blobs []object.Part) {
	for _, uploaded := range c.Parts {
		blobs = append(blobs, uploaded.Part)
	}
	return blobs
}

func (c *AdoptUpload) apply(tx *transaction) (any, error) {
	if isKnown, err := tx.getView().hasUploadRecord(&c.Upload); err != nil || isKnown || !tx.holdsEpoch() {
		return nil, err
	}
	if isComplete, err := areBlobsComplete(tx.batch, c.ListBlobs()); err != nil || !isComplete {
		return nil, err
	}
	err := tx.createUpload(&c.Upload, c.Time)
	for index := 0; index < len(c.Parts) && err == nil; index++ {
		_, err = tx.writePart(c.Upload.Key.MakeUploadKey(c.Upload.ID), &c.Parts[index], c.Time)
	}
	return nil, err
}

// hasUploadRecord reports whether a record or a prefix tombstone has replaced the local upload.
func (v view) hasUploadRecord(local *Upload) (bool, error) {
	var row recordRow
	if err := row.loadStored(v.rows, local.Key.MakeUploadKey(local.ID)); err != nil || row.exists {
		return row.exists, err
	}
	covering, err := v.findPrefixVersion(local.Key)
	return covering != object.Version{}, err
}

// PlanAdoption returns the command that makes the primary write the local upload, or nil if that is no longer needed.
func (s *Shard) PlanAdoption(local *Upload) (*AdoptUpload, error) {
	upload, parts, err := s.readLocalUpload(local.Key, local.ID, 0, int(local.MaxPartNumber))
	if err != nil || upload == nil {
		return nil, err
	}
	if isKnown, err := s.getView().hasUploadRecord(upload); err != nil || isKnown {
		return nil, err
	}
	return &AdoptUpload{Upload: *upload, Parts: parts}, nil
}

// IsAdopted reports whether the primary's records of the local upload have all arrived, or have ended it.
func (s *Shard) IsAdopted(local *Upload) (bool, error) {
	var row recordRow
	uploadKey := local.Key.MakeUploadKey(local.ID)
	isOpen, err := s.getView().loadUpload(&row, uploadKey)
	if err != nil || !isOpen {
		return row.exists, err
	}
	_, parts, err := s.readLocalUpload(local.Key, local.ID, 0, int(local.MaxPartNumber))
	for index := 0; index < len(parts) && err == nil && row.exists; index++ {
		err = row.loadStored(s.table.Load(), uploadKey.MakePartKey(parts[index].Part.Number))
	}
	return row.exists, err
}
