package shard

import (
	"bytes"
	"errors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore RetainedKey RetainedPage

// maxRetainedPageLength bounds the retained rows that one scan decodes.
const maxRetainedPageLength = 512

// RetainedKey describes a retained copy.
type RetainedKey struct {
	Key        object.Key
	Superseded object.Registers
	Versions   object.Versions
}

// FindSupersededSince returns the superseded registers that were written at or after since.
func (k *RetainedKey) FindSupersededSince(since object.Version) (superseded object.Registers) {
	for index, version := range k.Versions {
		if k.Superseded.Has(1<<index) && !since.After(version) {
			superseded |= 1 << index
		}
	}
	return superseded
}

// RetainedPage is a part of the retained copies of one epoch, in the order of their keys.
type RetainedPage struct {
	Keys []RetainedKey
	Next []byte // Where to continue; nil after the last page.
}

// scanRetained is scanRetainedRows for the rows with a superseded change of epoch.
func (s *Shard) scanRetained(epoch object.Epoch, lower, from []byte, visit func(rowKey []byte, row *retainedContent) error) (next []byte, err error) {
	return s.scanRetainedRows(lower, from, func(rowKey []byte, row *retainedContent) error {
		if row.findCopy(epoch) == nil {
			return nil
		}
		return visit(rowKey, row)
	})
}

// scanRetainedRows visits a bounded number of the rows that start with lower, from row key from on.
// It returns where to continue, or nil at the end.
func (s *Shard) scanRetainedRows(lower, from []byte, visit func(rowKey []byte, row *retainedContent) error) (next []byte, err error) {
	rowCount := 0
	if bytes.Compare(from, lower) < 0 {
		from = lower
	}
	scanError := scanValues(s.table.Load(), from, makeUpperBound(lower), func(rowKey []byte, row *retainedContent) bool {
		if rowCount++; rowCount > maxRetainedPageLength {
			next = bytes.Clone(rowKey)
		} else {
			err = visit(rowKey, row)
		}
		return next == nil && err == nil
	})
	return next, errors.Join(err, scanError)
}

// ListRetained returns the next copies of epoch that match filter. from is nil or the last page's Next.
func (s *Shard) ListRetained(epoch object.Epoch, filter KeyFilter, from []byte) (page RetainedPage, err error) {
	lower, source := []byte{prefixRetained}, s.getView()
	if filter.Bucket != 0 {
		lower = appendObjectKey(nil, prefixRetained, object.Key{Bucket: filter.Bucket, Name: filter.Prefix})
	}
	page.Next, err = s.scanRetained(epoch, lower, from, func(rowKey []byte, row *retainedContent) error {
		key, retained := decodeRetainedKey(rowKey), row.findCopy(epoch)
		isPurged, err := row.isPurged(source, key)
		if !isPurged {
			page.Keys = append(page.Keys, RetainedKey{Key: key.MakeVersionKey(retained.Record.GetVersionID()), Superseded: retained.Superseded, Versions: retained.Record.GetVersions()})
		}
		return err
	})
	return page, err
}

// findRetainedKey returns the key of the row with the newest copy of key from epoch, or nil, and the key of its version.
func (s *Shard) findRetainedKey(key object.Key, epoch object.Epoch) (rowKey []byte, versionKey object.Key, err error) {
	objectKey := key.GetObjectKey()
	for page := (RetainedPage{}); ; {
		page, err = s.ListRetained(epoch, KeyFilter{Bucket: objectKey.Bucket, Prefix: objectKey.Name + "\x00"}, page.Next)
		for _, retained := range page.Keys {
			if retained.Key == key || (key.IsCurrentVersion() && retained.Key.GetObjectKey() == objectKey) {
				rowKey, versionKey = makeRetainedKey(key, retained.Versions[0]), retained.Key
			}
		}
		if err != nil || page.Next == nil {
			return rowKey, versionKey, err
		}
	}
}

// LocateRetained is LocateObject for the newest retained copy of key with a superseded change of epoch.
// The key of object.CurrentVersionID selects among all versions.
func (s *Shard) LocateRetained(key object.Key, epoch object.Epoch, buffer []byte) (*object.Record, []byte, *pack.Address, error) {
	rowKey, versionKey, err := s.findRetainedKey(key, epoch)
	if err != nil || rowKey == nil {
		return nil, nil, nil, err
	}
	return s.locateCopy(rowKey, versionKey, buffer, func(row *retainedContent) *object.Record {
		if retained := row.findCopy(epoch); retained != nil {
			return &retained.Record
		}
		return nil
	})
}

// locateCopy is LocateObject for the record that selectRecord returns from the retained row at rowKey, which may be empty.
func (s *Shard) locateCopy(rowKey []byte, versionKey object.Key, buffer []byte, selectRecord func(*retainedContent) *object.Record) (*object.Record, []byte, *pack.Address, error) {
	for table, live := s.table.Load(), new(recordRow); ; {
		// The body moves from the object's row to the retained one, so they are read in that order.
		if err := live.loadStored(table, versionKey); err != nil {
			return nil, nil, nil, err
		}
		var content retainedContent
		row, found, err := table.Get(rowKey)
		if found {
			err = decodeValue(rowKey, row, &content)
		}
		record, ownerKey := selectRecord(&content), rowKey
		if err != nil || record == nil {
			return nil, nil, nil, err
		}
		if !content.OwnsBody {
			ownerKey, row.Body = live.rowKey, live.body
		}
		if row.Body == (rowstore.Body{}) {
			return record, nil, nil, nil
		}
		if body, address, err := s.locateBody(ownerKey, row.Body, buffer); !errors.Is(err, rowstore.ErrBodyReplaced) {
			return record, body, address, err
		}
	}
}

// FindPurgeVersion returns the version of the latest purge of key that has not been collected, or zero.
func (s *Shard) FindPurgeVersion(key object.Key) (object.Version, error) {
	return s.getView().findPrefixVersion(key)
}
