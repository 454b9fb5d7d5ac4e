package shard

import (
	"errors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// GetRecord returns the record of key, which may be a tombstone, or nil if
// there is none. A key under a prefix tombstone always has one.
func (s *Shard) GetRecord(key object.Key) (*object.Record, error) {
	record, _, err := s.ReadObject(key, func(*object.Record) bool { return false })
	return record, err
}

// ReadObject is GetRecord that also returns the verified inline body of a
// visible record for which needsBody returns true. Record and body belong to
// the same write.
func (s *Shard) ReadObject(key object.Key, needsBody func(*object.Record) bool) (*object.Record, []byte, error) {
	return s.ReadObjectInto(key, nil, needsBody)
}

// ReadObjectInto is ReadObject that returns the body in buffer if its capacity suffices.
func (s *Shard) ReadObjectInto(key object.Key, buffer []byte, needsBody func(*object.Record) bool) (*object.Record, []byte, error) {
	table, row := s.table.Load(), new(recordRow)
	for {
		if err := row.load(s.getView(), key); err != nil || row.Record.Content.Version == (object.Version{}) {
			return nil, nil, err
		}
		if row.body == (rowstore.Body{}) || row.Record.Content.Deleted || !needsBody(&row.Record) {
			return &row.Record, nil, nil
		}
		body, err := table.ReadBody(row.rowKey, row.body, buffer)
		if !errors.Is(err, rowstore.ErrBodyReplaced) {
			return &row.Record, body, err
		}
	}
}
