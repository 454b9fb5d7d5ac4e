package shard

import (
	"errors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore Cursor

// GetRecord returns the record of key, which may be a tombstone, or nil if
// there is none.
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
		if err := row.load(table, key); err != nil || !row.exists {
			return nil, nil, err
		}
		if row.body == (rowstore.Body{}) || !needsBody(&row.Record) {
			return &row.Record, nil, nil
		}
		body, err := table.ReadBody(row.rowKey, row.body, buffer)
		if !errors.Is(err, rowstore.ErrBodyReplaced) {
			return &row.Record, body, err
		}
	}
}

// ScanRecords visits every record from from on, tombstones included, ordered by
// bucket and name, until visit returns false.
func (s *Shard) ScanRecords(from object.Key, visit func(object.Key, *object.Record) bool) error {
	return scanValues(s.table.Load(), makeRecordKey(from), []byte{prefixRecord + 1}, func(rowKey []byte, stored *storedRecord) bool {
		return visit(decodeRecordKey(rowKey), &stored.Record)
	})
}

// Cursor iterates over the visible objects of one bucket in byte order of their
// names, as of the moment it was created.
type Cursor struct {
	// Name and Record describe the current object after Seek or Next returns true.
	Name   string
	Record *object.Record

	bucket   object.BucketID
	iterator rowstore.Iterator
	err      error
}

// NewCursor returns an unpositioned cursor over the names that start with prefix.
func (s *Shard) NewCursor(bucket object.BucketID, prefix string) (*Cursor, error) {
	lower := makeRecordKey(object.Key{Bucket: bucket, Name: prefix})
	iterator, err := s.table.Load().NewIterator(lower, makeUpperBound(lower))
	if err != nil {
		return nil, err
	}
	return &Cursor{bucket: bucket, iterator: iterator}, nil
}

// Seek moves to the first object whose name is at or above name.
func (c *Cursor) Seek(name string) bool {
	return c.skipTombstones(c.iterator.SeekGE(makeRecordKey(object.Key{Bucket: c.bucket, Name: name})))
}

// Next moves to the following object.
func (c *Cursor) Next() bool { return c.skipTombstones(c.iterator.Next()) }

// Close releases the cursor, and returns the error that ended the iteration, if any.
func (c *Cursor) Close() error { return errors.Join(c.err, c.iterator.Close()) }

func (c *Cursor) skipTombstones(valid bool) bool {
	for ; valid && c.err == nil; valid = c.iterator.Next() {
		var stored storedRecord
		if c.err = decodeValue(c.iterator.Key(), c.iterator.Row(), &stored); c.err == nil && stored.Record.IsVisible() {
			c.Name, c.Record = decodeRecordKey(c.iterator.Key()).Name, &stored.Record
			return true
		}
	}
	return false
}
