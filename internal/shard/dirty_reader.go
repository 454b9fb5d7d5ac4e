package shard

import (
	"bytes"
	"context"
	"math/rand/v2"
	"runtime"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore DirtyReader DirtyObject readAheadRow

const (
	// readAheadLength is the number of entries whose records are looked up together. The
	// more there are, the more of them share a block of the index.
	readAheadLength = 16 << 10
	// A reader's first lookup has a random length from minReadAheadLength up. Shards drain at the
	// same rate, so with equal lengths their lookups would coincide.
	minReadAheadLength = 2 << 10
	// maxReadAheadValueSize bounds the memory of a reader. Larger records are read again when they are due.
	maxReadAheadValueSize = 1 << 10
	// maxReadRecordsSize is the encoded size after which Read takes no further record. One of 10,000 parts has about 570 kB.
	maxReadRecordsSize = 1 << 20
	// listStepLength is the number of entries that are decoded without yielding the processor.
	listStepLength = 512
)

// DirtyReader reads claimed entries of the dirty list in order, with their objects.
// A record may be seconds old, but is always read after the reader was created.
type DirtyReader struct {
	shard      *Shard
	needsBody  func(*DirtyEntry, *object.Record) bool
	from, to   uint64 // The positions that are not yet read ahead.
	nextLength uint64

	// The entries that are read ahead, and the key and the row of each.
	entries []DirtyEntry
	rowKeys [][]byte
	rows    []readAheadRow
}

type readAheadRow struct {
	rowstore.Row
	exists, isOversized, needsUnit bool
	covering                       object.Version // The result of findCoveringVersion.
}

// DirtyObject is a dirty entry with its object.
type DirtyObject struct {
	Entry     *DirtyEntry
	Record    *object.Record // Nil if the record has been collected.
	Body      []byte         // The verified inline body, if it is needed. LoadBodies sets it.
	Err       error          // Set if the body could not be read.
	NeedsUnit bool           // The result of Shard.NeedsUnit.

	neededBody rowstore.Body
}

// NewDirtyReader returns a reader of the entries in [from, to). needsBody selects the inline bodies to load.
func (s *Shard) NewDirtyReader(from, to uint64, needsBody func(*DirtyEntry, *object.Record) bool) *DirtyReader {
	return &DirtyReader{shard: s, needsBody: needsBody, from: from, to: to, nextLength: minReadAheadLength + rand.Uint64N(readAheadLength-minReadAheadLength)}
}

// Read returns up to maxCount further objects without their bodies, and stops once those reach
// maxBodyBytes or the records reach maxReadRecordsSize. It returns at least one, unless the range has ended.
func (r *DirtyReader) Read(maxCount, maxBodyBytes int) ([]DirtyObject, error) {
	if len(r.entries) == 0 {
		if err := r.readAhead(); err != nil {
			return nil, err
		}
	}
	maxCount = min(maxCount, len(r.entries))
	objects, records := make([]DirtyObject, maxCount), make([]storedRecord, maxCount)
	table, count := r.shard.table.Load(), 0
	for bodyBytes, recordBytes := 0, 0; count < maxCount && bodyBytes < maxBodyBytes && recordBytes < maxReadRecordsSize; count++ {
		dirty, row := &objects[count], r.rows[count]
		if row.isOversized {
			var err error
			if row.Row, row.exists, err = table.Get(r.rowKeys[count]); err != nil {
				return nil, err
			}
		}
		if dirty.Entry = &r.entries[count]; !row.exists {
			continue
		}
		if err := decodeValue(r.rowKeys[count], row.Row, &records[count]); err != nil {
			return nil, err
		}
		recordBytes += len(row.Value)
		dirty.Record, dirty.NeedsUnit = &records[count].Record, row.needsUnit
		applyCoveringVersion(dirty.Record, row.covering)
		if !row.Body.IsEmpty() && !dirty.Record.Content.Deleted && r.needsBody(dirty.Entry, dirty.Record) {
			dirty.neededBody, bodyBytes = row.Body, bodyBytes+int(row.Body.GetLength())
		}
	}
	r.entries, r.rowKeys, r.rows = r.entries[count:], r.rowKeys[count:], r.rows[count:]
	return objects[:count], nil
}

// LoadBodies completes a result of Read. It may run concurrently with any method. If a
// body is gone, it reads the object again, so the record may change.
func (r *DirtyReader) LoadBodies(ctx context.Context, objects []DirtyObject) {
	bodies := make([]rowstore.Body, len(objects))
	for index := range objects {
		bodies[index] = objects[index].neededBody
	}
	for index, body := range r.shard.readBodies(ctx, bodies) {
		dirty := &objects[index]
		if dirty.Body = body; body == nil && !bodies[index].IsEmpty() {
			dirty.Record, dirty.Body, dirty.Err = r.shard.ReadObject(ctx, dirty.Entry.Key, func(record *object.Record) bool { return r.needsBody(dirty.Entry, record) })
		}
	}
}

func (r *DirtyReader) readAhead() error {
	count := int(min(r.to-r.from, r.nextLength))
	r.nextLength = readAheadLength
	entries, rowKeys := make([]DirtyEntry, 0, count), make([][]byte, 0, count)
	for len(entries) < count {
		if len(entries) > 0 {
			runtime.Gosched()
		}
		from := r.from + uint64(len(entries))
		listed, err := r.shard.ListDirty(from, min(from+listStepLength, r.from+uint64(count)))
		if err != nil {
			return err
		}
		for _, entry := range listed {
			entries, rowKeys = append(entries, entry), append(rowKeys, makeRecordKey(entry.Key))
		}
	}
	rows, current := make([]readAheadRow, count), r.shard.getView()
	for index := range rows {
		var err error
		if rows[index].covering, err = current.findCoveringVersion(entries[index].Key); err != nil {
			return err
		}
	}
	err := r.shard.table.Load().GetMany(rowKeys, func(index int, row rowstore.Row) {
		if rows[index].isOversized = len(row.Value) > maxReadAheadValueSize; !rows[index].isOversized {
			rows[index].Row, rows[index].exists = rowstore.Row{Value: bytes.Clone(row.Value), Body: row.Body}, true
		}
	})
	if err == nil {
		err = r.markUnits(entries, rows)
	}
	if err == nil {
		r.from, r.entries, r.rowKeys, r.rows = r.from+uint64(count), entries, rowKeys, rows
	}
	return err
}

// markUnits sets needsUnit of rows, which have been read.
func (r *DirtyReader) markUnits(entries []DirtyEntry, rows []readAheadRow) (err error) {
	needsUnit := map[object.BucketID]bool{} // The ID includes the namespace.
	for index := range rows {
		key := entries[index].Key
		if _, isKnown := needsUnit[key.Bucket]; !isKnown {
			if needsUnit[key.Bucket], err = r.shard.NeedsUnit(key); err != nil {
				return err
			}
		}
		rows[index].needsUnit = needsUnit[key.Bucket]
	}
	return nil
}
