package shard

import (
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// GetRecord returns the record of key, which may be a tombstone, or nil if
// there is none. A key under a prefix tombstone always has one.
// The key of object.CurrentVersionID selects the current version or delete marker.
func (s *Shard) GetRecord(key object.Key) (*object.Record, error) {
	record, _, _, err := s.LocateObject(key, nil, func(*object.Record, bool) bool { return false })
	return record, err
}

// ReadObject is GetRecord that also returns the verified inline body of a
// visible record for which needsBody returns true. Record and body belong to
// the same write.
func (s *Shard) ReadObject(ctx context.Context, key object.Key, needsBody func(*object.Record) bool) (record *object.Record, body []byte, err error) {
	body, err = pack.FetchBody(ctx, s.packReader, nil, func() (body []byte, address *pack.Address, err error) {
		record, body, address, err = s.LocateObject(key, nil, func(record *object.Record, _ bool) bool { return needsBody(record) })
		return body, address, err
	})
	return record, body, err
}

// LocateObject is ReadObject that returns the address of a packed body in place
// of its bytes, and any other body in buffer if its capacity suffices.
func (s *Shard) LocateObject(key object.Key, buffer []byte, needsBody func(record *object.Record, isPacked bool) bool) (*object.Record, []byte, *pack.Address, error) {
	row := new(recordRow)
	for {
		if err := s.loadForRead(row, key); err != nil || row.Record.GetLatestVersion() == (object.Version{}) {
			return nil, nil, nil, err
		}
		if row.body == (rowstore.Body{}) || row.Record.Content.Deleted || !needsBody(&row.Record, row.body.IsPacked()) {
			return &row.Record, nil, nil, nil
		}
		body, address, err := s.locateBody(row.rowKey, row.body, buffer)
		if !errors.Is(err, rowstore.ErrBodyReplaced) {
			return &row.Record, body, address, err
		}
	}
}
