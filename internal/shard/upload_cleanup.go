package shard

import (
	"errors"
	"math"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple ExpireUpload RemoveParts

// uploadPageLength is the number of rows that one ListUploads or ListObsoleteParts reads.
const uploadPageLength = 128

// ExpireUpload aborts an abandoned upload. That issues a version, so unless the cluster
// holds the shard's epoch, it affects only a local upload. It has no result.
type ExpireUpload struct {
	Key  object.Key
	ID   object.UploadID
	Time int64 // As in Write.
}

func (e *ExpireUpload) apply(tx *transaction) (_ any, err error) {
	if tx.holdsEpoch() {
		_, err = tx.abortUpload(e.Key, e.ID, e.Time)
	} else {
		_, err = tx.removeLocalUpload(e.Key, e.ID, nil)
	}
	return nil, err
}

// ListUploads returns a page of the open uploads of all buckets, without local ones. from is
// the zero key or the next of the previous page. next is nil after the last page.
func (s *Shard) ListUploads(from object.Key) (uploads []Upload, next *object.Key, err error) {
	if from.IsObject() {
		from = from.MakeUploadPrefix()
	}
	rowCount := 0
	err = s.ScanRecords(from, func(key object.Key, record *object.Record) bool {
		switch rowCount++; {
		case key.GetNamespace() != object.NamespaceUploads:
			return false
		case rowCount > uploadPageLength:
			next = &key
		case record.IsVisible():
			uploads = append(uploads, *describeUpload(key, record))
		}
		return next == nil
	})
	return uploads, next, err
}

// RemoveParts raises the stable version, and removes those of Parts whose upload has
// ended. Each cluster does so by itself. It has no result.
type RemoveParts struct {
	Stable object.Version // As in CollectTombstones.
	Parts  []object.Key
}

func (r *RemoveParts) apply(tx *transaction) (any, error) {
	tx.state.raiseStable(r.Stable)
	row := &tx.buffers.row
	for _, key := range r.Parts {
		ended, err := tx.getView().findUploadEnd(key.GetUploadKey(), tx.state.Stable)
		if err == nil {
			err = row.loadStored(tx.batch, key)
		}
		if err == nil && isObsoletePart(&row.Record, ended) {
			err = tx.removeRecord(row)
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// findUploadEnd returns a version at which an upload had ended, or zero if it is open. A part can
// arrive before its upload, so a missing upload counts as ended only at the stable version.
func (v view) findUploadEnd(uploadKey object.Key, stable object.Version) (object.Version, error) {
	var row recordRow
	if isOpen, err := v.loadUpload(&row, uploadKey); err != nil || isOpen {
		return object.Version{}, err
	}
	return object.MaxVersion(row.Record.Content.Version, stable), nil
}

func isObsoletePart(part *object.Record, uploadEnd object.Version) bool {
	return part.IsVisible() && !part.Content.Version.After(uploadEnd)
}

// ListObsoleteParts returns a page of the parts that RemoveParts would remove. from and next are as in ListUploads.
func (s *Shard) ListObsoleteParts(from object.Key, stable object.Version) (parts []object.Key, next *object.Key, err error) {
	iterator, err := s.table.Load().NewIterator(makeRecordKey(object.Key{}.MakePartKey(0)), makeRecordKey(object.Key{}.MakePrefixKey()))
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	var stored storedRecord
	current, isValid := s.getView(), iterator.SeekGE(makeRecordKey(from))
	for rowCount := 0; isValid; rowCount++ {
		key := decodeRecordKey(iterator.Key())
		if rowCount == uploadPageLength {
			return parts, &key, nil
		}
		ended, err := current.findUploadEnd(key.GetUploadKey(), stable)
		if err = errors.Join(err, decodeValue(iterator.Key(), iterator.Row(), &stored)); err != nil {
			return nil, nil, err
		}
		if ended == (object.Version{}) {
			isValid = iterator.SeekGE(makeRecordKey(makePartsEnd(key.GetUploadKey())))
			continue
		}
		if isObsoletePart(&stored.Record, ended) {
			parts = append(parts, key)
		}
		isValid = iterator.Next()
	}
	return parts, nil, nil
}

// makePartsEnd returns a key above every part of an upload. S3's part numbers end at 10,000.
func makePartsEnd(uploadKey object.Key) object.Key { return uploadKey.MakePartKey(math.MaxUint16) }
