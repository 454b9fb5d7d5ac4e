package shard

import (
	"runtime"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/rowstore"
)

//msgp:ignore DirtyReader DirtyObject

const (
	// readAheadLength is the number of entries whose records are looked up together. The
	// more there are, the more of them share a block of the index.
	readAheadLength = 16 << 10
	// listStepLength is the number of entries that are decoded without yielding the processor.
	listStepLength = 512
)

// DirtyReader reads claimed entries of the dirty list in order, with their objects.
// A record may be seconds old, but is always read after the reader was created.
type DirtyReader struct {
	shard    *Shard
	from, to uint64 // The positions that are not yet read ahead.

	// The entries that are read ahead, and the key and the row of each.
	entries []DirtyEntry
	rowKeys [][]byte
	rows    []rowstore.Row
}

// DirtyObject is a dirty entry with its object.
type DirtyObject struct {
	Entry  *DirtyEntry
	Record *object.Record // Nil if the record has been collected.
	Body   []byte         // The verified inline body, if it was requested.
	Err    error          // Set if the body could not be read.

	postponedBody rowstore.Body
}

// HasPostponedBody reports whether ReadPostponedBodies can read the object's body.
func (o *DirtyObject) HasPostponedBody() bool { return !o.postponedBody.IsEmpty() }

// ReadPostponedBodies returns the verified body of each object's Record, or nil
// where it is no longer readable.
func (s *Shard) ReadPostponedBodies(objects []*DirtyObject) [][]byte {
	bodies := make([]rowstore.Body, len(objects))
	for index, dirty := range objects {
		bodies[index] = dirty.postponedBody
	}
	return s.table.Load().ReadBodies(bodies)
}

// NewDirtyReader returns a reader of the entries in [from, to).
func (s *Shard) NewDirtyReader(from, to uint64) *DirtyReader {
	return &DirtyReader{shard: s, from: from, to: to}
}

// Read returns up to maxCount further objects, and stops once their bodies reach
// maxBodyBytes. It returns at least one, unless the range has ended. Bodies of
// epochs below postponeBelow count toward maxBodyBytes, but are not read.
func (r *DirtyReader) Read(maxCount, maxBodyBytes int, postponeBelow object.Epoch, needsBody func(*DirtyEntry, *object.Record) bool) ([]DirtyObject, error) {
	if len(r.entries) == 0 {
		if err := r.readAhead(); err != nil {
			return nil, err
		}
	}
	maxCount = min(maxCount, len(r.entries))
	objects, records, bodies := make([]DirtyObject, maxCount), make([]storedRecord, maxCount), make([]rowstore.Body, maxCount)
	count := 0
	for bodyBytes := 0; count < maxCount && bodyBytes < maxBodyBytes; count++ {
		dirty, row := &objects[count], r.rows[count]
		if dirty.Entry = &r.entries[count]; row.Value == nil {
			continue
		}
		if err := decodeValue(r.rowKeys[count], row, &records[count]); err != nil {
			return nil, err
		}
		if dirty.Record = &records[count].Record; !row.Body.IsEmpty() && needsBody(dirty.Entry, dirty.Record) {
			bodyBytes += int(row.Body.Location.Length)
			if dirty.Record.Content.Version.Epoch < postponeBelow {
				dirty.postponedBody = row.Body
			} else {
				bodies[count] = row.Body
			}
		}
	}
	for index, body := range r.shard.table.Load().ReadBodies(bodies[:count]) {
		dirty := &objects[index]
		if dirty.Body = body; body == nil && !bodies[index].IsEmpty() {
			dirty.Record, dirty.Body, dirty.Err = r.shard.ReadObject(dirty.Entry.Key, func(record *object.Record) bool { return needsBody(dirty.Entry, record) })
		}
	}
	r.entries, r.rowKeys, r.rows = r.entries[count:], r.rowKeys[count:], r.rows[count:]
	return objects[:count], nil
}

func (r *DirtyReader) readAhead() error {
	count := int(min(r.to-r.from, readAheadLength))
	entries, rowKeys := make([]DirtyEntry, 0, count), make([][]byte, 0, count)
	for len(entries) < count {
		if len(entries) > 0 {
			runtime.Gosched()
		}
		from := r.from + uint64(len(entries))
		listed, err := r.shard.ListDirty(from, min(from+listStepLength, r.to))
		if err != nil {
			return err
		}
		for _, entry := range listed {
			entries, rowKeys = append(entries, entry), append(rowKeys, makeRecordKey(entry.Key))
		}
	}
	rows, err := r.shard.table.Load().GetMany(rowKeys)
	if err == nil {
		r.from, r.entries, r.rowKeys, r.rows = r.from+uint64(count), entries, rowKeys, rows
	}
	return err
}
