package shard

import (
	"errors"
	"math"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore recordIterator Cursor cursorSource

const (
	// MaxSkippedRecords is the number of deleted records that one Cursor reads, in a few milliseconds.
	MaxSkippedRecords = 4 << 10
	// rangeLookupInterval is the number of deleted records between two lookups in emptyRanges.
	rangeLookupInterval = 16
)

// recordIterator reads records as of the moment it was opened, with prefix tombstones merged in.
type recordIterator struct {
	rows     rowIterator
	prefixes prefixCursor
}

func (v view) openRecordIterator(lower, upper []byte) (recordIterator, error) {
	return v.openRecordsOf(func() (rowIterator, error) { return v.rows.NewIterator(lower, upper) })
}

// openRecordsOf returns an iterator over the records of openRows.
func (v view) openRecordsOf(openRows func() (rowIterator, error)) (iterator recordIterator, err error) {
	if iterator.prefixes, err = v.openPrefixCursor(); err != nil {
		return iterator, err
	}
	if iterator.rows, err = openRows(); err != nil {
		return iterator, errors.Join(err, iterator.prefixes.close())
	}
	return iterator, nil
}

// decodeCurrent decodes the current row into stored and returns its key.
func (i *recordIterator) decodeCurrent(stored *storedRecord) (object.Key, error) {
	key := decodeRecordKey(i.rows.Key())
	if err := decodeValue(i.rows.Key(), i.rows.Row(), stored); err != nil {
		return key, err
	}
	covering, err := i.prefixes.findPrefixVersion(key)
	applyCoveringVersion(&stored.Record, covering)
	return key, err
}

func (i *recordIterator) close() error { return errors.Join(i.rows.Close(), i.prefixes.close()) }

// ScanRecords visits every record from from on, tombstones included, in the order of
// object.Key.Compare, until visit returns false. The other namespaces follow the objects.
func (s *Shard) ScanRecords(from object.Key, visit func(object.Key, *object.Record) bool) error {
	iterator, err := s.getView().openRecordIterator(makeRecordKey(from), []byte{prefixRecord + 1})
	if err != nil {
		return err
	}
	for isValid := iterator.rows.First(); isValid; isValid = iterator.rows.Next() {
		stored := new(storedRecord)
		if key, err := iterator.decodeCurrent(stored); err != nil || !visit(key, &stored.Record) {
			return errors.Join(err, iterator.close())
		}
	}
	return iterator.close()
}

// Cursor iterates over the visible objects or the open uploads under a prefix, in key order.
// After Seek or Next has returned false, only Close may be called.
type Cursor struct {
	// Key and Record are valid from a Seek or Next that returns true until the next. Record is nil
	// if the cursor stopped at a deleted record, because it has read MaxSkippedRecords of them.
	Key    object.Key
	Record *object.Record

	shard        *Shard
	iterator     recordIterator
	end          object.Key // Above every key under the prefix.
	source       cursorSource
	skippedCount int
	stored       storedRecord
	err          error
}

// cursorSource is the rows that a Cursor reads, and how they relate to emptyRanges.
type cursorSource struct {
	view
	creationCount uint64 // The rows reflect at least this many creations.
	additionCount uint64 // Ranges that were added later are ignored.
	isUncommitted bool   // The rows include an open batch.
}

func (s *Shard) makeCursorSource(rows view) cursorSource {
	return cursorSource{view: rows, creationCount: s.emptyRanges.getCommittedCount(), additionCount: math.MaxUint64}
}

// makePrefixEnd returns a key above every key under prefix.
func makePrefixEnd(prefix object.Key) object.Key {
	return object.Key{Bucket: prefix.Bucket, Name: prefix.Name + "\xff"} // UTF-8 never uses that byte.
}

// makeFollowingKey returns the lowest key above key.
func makeFollowingKey(key object.Key) object.Key {
	return object.Key{Bucket: key.Bucket, Name: key.Name + "\x00"}
}

// NewCursor returns an unpositioned cursor over the keys of prefix.Bucket whose names start with prefix.Name.
func (s *Shard) NewCursor(prefix object.Key) (*Cursor, error) {
	return s.openCursor(s.makeCursorSource(s.getView()), prefix, makePrefixEnd(prefix))
}

func (s *Shard) openCursor(source cursorSource, start, end object.Key) (*Cursor, error) {
	iterator, err := source.openRecordIterator(makeRecordKey(start), makeRecordKey(end))
	if err != nil {
		return nil, err
	}
	return &Cursor{shard: s, iterator: iterator, end: end, source: source}, nil
}

// Seek moves to the first record whose key is at or above key.
func (c *Cursor) Seek(key object.Key) bool {
	if end, found := c.shard.emptyRanges.findEnd(key, c.source.additionCount); found {
		key = end
	}
	return c.skipDeleted(c.iterator.rows.SeekGE(makeRecordKey(key)))
}

// Next moves to the following record.
func (c *Cursor) Next() bool { return c.skipDeleted(c.iterator.rows.Next()) }

// Close releases the cursor, and returns the error that ended the iteration, if any.
func (c *Cursor) Close() error { return errors.Join(c.err, c.iterator.close()) }

// skipDeleted moves past deleted records, and remembers a long run of them for later cursors.
func (c *Cursor) skipDeleted(isValid bool) bool {
	var run emptyRange
	for isValid && !c.loadCurrent() && c.skippedCount < MaxSkippedRecords && c.err == nil {
		if run.rowCount == 0 {
			run.start = c.Key
		}
		isValid = c.skipCurrent(run.rowCount%rangeLookupInterval == 0)
		run.rowCount++
		c.skippedCount++
	}
	if c.err != nil {
		return false
	}
	if run.end = c.Key; !isValid {
		// An iterator also becomes invalid after an error, which only Close reports.
		if c.err = c.iterator.close(); c.err != nil {
			return false
		}
		run.end = c.end
	}
	if c.source.isUncommitted {
		c.shard.emptyRanges.addRangeOnCommit(run, c.source.creationCount)
	} else {
		c.shard.emptyRanges.addRange(run, c.source.creationCount)
	}
	return isValid
}

// loadCurrent sets Key and Record from the iterator, and reports whether the record is listed.
func (c *Cursor) loadCurrent() (isListed bool) {
	if c.Key, c.err = c.iterator.decodeCurrent(&c.stored); c.err == nil {
		isListed, c.err = c.shard.getView().isListed(c.Key, &c.stored.Record)
	}
	if c.Record = nil; isListed {
		c.Record = &c.stored.Record
	}
	return isListed
}

func (c *Cursor) skipCurrent(usesEmptyRanges bool) bool {
	if usesEmptyRanges {
		if end, found := c.shard.emptyRanges.findEnd(c.Key, c.source.additionCount); found {
			return c.iterator.rows.SeekGE(makeRecordKey(end))
		}
	}
	return c.iterator.rows.Next()
}
