package shard

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore DirtyReader DirtyFilter DirtyObject dirtyLookup readAheadRow byteArena

const (
	// readAheadLength is the number of entries whose records are looked up together. The
	// more there are, the more of them share a block of the index.
	readAheadLength = 16 << 10
	// A reader's first lookup has a random length of up to twice minReadAheadLength, so that its first offers leave
	// soon, and the lookups of shards that drain at the same rate do not coincide. Each further one is twice as long.
	minReadAheadLength = 1 << 10
	// maxReadAheadValueSize bounds the memory of a reader. Larger records are read again when they are due.
	maxReadAheadValueSize = 1 << 10
	// maxReadRecordsSize is the encoded size after which Read takes no further record. One of 10,000 parts has about 570 kB.
	maxReadRecordsSize = 1 << 20
	// listStepLength is the number of entries that are decoded without yielding the processor.
	listStepLength = 512
	// maxListedLength bounds the entries of one lookup, including those that the filter skips.
	maxListedLength = 4 * readAheadLength
	// maxArenaChunkSize is the allocation that holds the keys and values of many rows.
	maxArenaChunkSize = 32 << 10
)

// DirtyFilter selects the objects that a DirtyReader returns. A nil function selects all.
type DirtyFilter struct {
	SelectsEntry  func(*DirtyEntry) bool                 // No record is read for the others. It may run concurrently with the reader's caller.
	SelectsRecord func(*DirtyEntry, *object.Record) bool // It is not called for a collected record.
	OnSkip        func(*DirtyEntry)                      // Read calls it for each entry that it passes without returning it.
	// GroupsUnits makes Read return the records of one object together, out of the order of the list. It excludes OnSkip.
	GroupsUnits bool
}

// DirtyReader reads claimed entries of the dirty list in order, with their objects.
// A record may be seconds old, but is always read after the reader was created.
type DirtyReader struct {
	Filter DirtyFilter // It must be set before the first Read.

	shard     *Shard
	needsBody func(*DirtyEntry, *object.Record) bool
	to        uint64

	dirtyLookup                  // What remains of the current one.
	next        chan dirtyLookup // Nil unless the next one runs in the background.
}

// dirtyLookup holds the selected entries of [start, end) with their rows. It has the other entries only for DirtyFilter.OnSkip.
type dirtyLookup struct {
	entries    []DirtyEntry
	rows       []readAheadRow
	start, end uint64
	nextLength int // The number of rows that the next lookup selects.
	err        error
	// groupedCount is the initial length of entries, if groupByObject has reordered them, and otherwise zero.
	groupedCount int
}

type readAheadRow struct {
	rowstore.Row
	entry                          *DirtyEntry
	rowKey                         []byte
	exists, isOversized, needsUnit bool
	covering                       object.Version // The result of findCoveringVersion.
	siblings                       siblingBound
	firstIndex                     int  // Of the first row of its unit in the lookup. It is the row's own unless needsUnit.
	hasGroup                       bool // It is the first of several rows of its unit.
}

// DirtyObject is a dirty entry with its object.
type DirtyObject struct {
	Entry     *DirtyEntry
	Record    *object.Record // Nil if the record has been collected.
	Body      []byte         // The verified inline body, if it is needed. LoadBodies sets it.
	Err       error          // Set if the body could not be read.
	NeedsUnit bool           // The result of Shard.NeedsUnit.
	Packed    *pack.Extent   // In place of Body, its extent in a pack of the peer. SetPacked sets it.

	neededBody rowstore.Body
	siblings   siblingBound
}

// NewDirtyReader returns a reader of the entries in [from, to). needsBody selects the inline bodies to load.
func (s *Shard) NewDirtyReader(from, to uint64, needsBody func(*DirtyEntry, *object.Record) bool) *DirtyReader {
	return &DirtyReader{shard: s, needsBody: needsBody, to: to, dirtyLookup: dirtyLookup{end: from, nextLength: minReadAheadLength + rand.IntN(minReadAheadLength)}}
}

// Close waits for the lookup in the background, if there is one. Only LoadBodies may follow it.
func (r *DirtyReader) Close() {
	if r.next != nil {
		<-r.next
		r.next = nil
	}
}

// GetPosition returns a position below which Read has returned or skipped every entry.
func (r *DirtyReader) GetPosition() uint64 {
	switch {
	case len(r.entries) == 0:
		return r.end
	case r.groupedCount > 0:
		return r.start
	}
	return r.entries[0].Position
}

// Read returns up to maxCount further objects without their bodies, and stops once those reach maxBodyBytes or the
// records reach maxReadRecordsSize. It advances until the range has ended, but with a filter it may return no object.
func (r *DirtyReader) Read(maxCount, maxBodyBytes int) ([]DirtyObject, error) {
	if err := r.readAhead(); err != nil {
		return nil, err
	}
	maxCount = min(maxCount, len(r.rows))
	objects, records := make([]DirtyObject, 0, maxCount), make([]storedRecord, maxCount)
	for bodyBytes, recordBytes := 0, 0; len(r.entries) > 0; r.entries = r.entries[1:] {
		entry := &r.entries[0]
		if len(r.rows) == 0 || r.rows[0].entry != entry {
			r.skipEntry(entry)
			continue
		}
		if len(objects) == maxCount || bodyBytes >= maxBodyBytes || recordBytes >= maxReadRecordsSize {
			break
		}
		row, stored := &r.rows[0], &records[len(objects)]
		dirty, err := r.decodeObject(row, stored)
		if err != nil {
			return nil, err
		}
		r.rows, recordBytes = r.rows[1:], recordBytes+len(row.Value)
		if selects := r.Filter.SelectsRecord; selects != nil && row.exists && !selects(entry, dirty.Record) {
			*stored = storedRecord{}
			r.skipEntry(entry)
			continue
		}
		objects, bodyBytes = append(objects, dirty), bodyBytes+int(dirty.neededBody.GetLength())
	}
	return objects, nil
}

func (r *DirtyReader) skipEntry(entry *DirtyEntry) {
	if r.Filter.OnSkip != nil {
		r.Filter.OnSkip(entry)
	}
}

// decodeObject returns the object of row, whose record it decodes into stored.
func (r *DirtyReader) decodeObject(row *readAheadRow, stored *storedRecord) (dirty DirtyObject, err error) {
	if row.isOversized {
		row.Row, row.exists, err = r.shard.table.Load().Get(row.rowKey)
	}
	if dirty.Entry = row.entry; err != nil || !row.exists {
		return dirty, err
	}
	if err := decodeValue(row.rowKey, row.Row, stored); err != nil {
		return dirty, err
	}
	dirty.Record, dirty.NeedsUnit, dirty.siblings = &stored.Record, row.needsUnit, row.siblings
	applyCoveringVersion(dirty.Record, row.covering)
	if !row.Body.IsEmpty() && !dirty.Record.Content.Deleted && r.needsBody(dirty.Entry, dirty.Record) {
		dirty.neededBody = row.Body
	}
	return dirty, nil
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
			dirty.siblings = siblingBound{}
			dirty.Record, dirty.Body, dirty.Err = r.shard.ReadObject(ctx, dirty.Entry.Key, func(record *object.Record) bool { return r.needsBody(dirty.Entry, record) })
		}
	}
}

// readAhead replaces a lookup that is used up, and starts the next one early enough that Read need not wait for it.
func (r *DirtyReader) readAhead() error {
	switch {
	case len(r.entries) > 0 || r.err != nil:
	case r.next != nil:
		r.dirtyLookup, r.next = <-r.next, nil
	default:
		r.dirtyLookup = r.lookUpEntries(r.end, r.nextLength)
	}
	if r.err == nil && r.next == nil && r.end < r.to && len(r.rows) <= readAheadLength/2 {
		next, from, length := make(chan dirtyLookup, 1), r.end, r.nextLength
		go func() { next <- r.lookUpEntries(from, length) }()
		r.next = next
	}
	return r.err
}

// lookUpEntries reads the entries from position from on, until it has selected about length of them.
func (r *DirtyReader) lookUpEntries(from uint64, length int) dirtyLookup {
	entries, selected, end, err := r.listEntries(from, length)
	if err != nil {
		return dirtyLookup{err: err}
	}
	rows, rowKeys, current := make([]readAheadRow, len(selected)), make([][]byte, len(selected)), r.shard.getView()
	arena := byteArena{chunkSize: min(len(rows)*maxReadAheadValueSize/2, maxArenaChunkSize)}
	for index := range rows {
		entry := &entries[selected[index]]
		rowKeys[index] = appendObjectKey(arena.allocate(objectKeyHeaderSize+len(entry.Key.Name)), prefixRecord, entry.Key)
		rows[index].entry, rows[index].rowKey = entry, rowKeys[index]
		if rows[index].covering, err = current.findCoveringVersion(entry.Key); err != nil {
			return dirtyLookup{err: err}
		}
	}
	getRows := r.shard.table.Load().GetMany
	if isRereadInUnit(rows) {
		getRows = r.shard.table.Load().GetAndCacheMany
	}
	err = getRows(rowKeys, func(index int, row rowstore.Row) {
		if rows[index].isOversized = len(row.Value) > maxReadAheadValueSize; !rows[index].isOversized {
			rows[index].Row, rows[index].exists = rowstore.Row{Value: append(arena.allocate(len(row.Value)), row.Value...), Body: row.Body}, true
		}
	})
	if err == nil {
		err = r.markUnits(rows)
	}
	lookup := dirtyLookup{entries: entries, rows: rows, start: from, end: end, nextLength: min(2*length, readAheadLength), err: err}
	if r.Filter.GroupsUnits {
		lookup.groupByObject()
	}
	return lookup
}

// isRereadInUnit reports whether most of rows are versions or key edits of existing objects, which AppendUnit usually reads again.
func isRereadInUnit(rows []readAheadRow) bool {
	count := 0
	for index := range rows {
		if entry := rows[index].entry; !entry.IsNew && !entry.Key.IsObject() {
			count++
		}
	}
	return 2*count > len(rows)
}

// listEntries returns the entries of a lookup, the indexes of those that the filter selects, and the position after the last one that it read.
func (r *DirtyReader) listEntries(start uint64, length int) (entries []DirtyEntry, selected []int, end uint64, _ error) {
	limit, table := min(r.to, start+maxListedLength), &rowstore.BufferedReader{Table: r.shard.table.Load()}
	capacity := min(limit-start, uint64(length+listStepLength))
	entries, selected = make([]DirtyEntry, 0, capacity), make([]int, 0, capacity)
	for end = start; end < limit && len(selected) < length; {
		if end > start {
			runtime.Gosched()
		}
		count := int(min(listStepLength, limit-end))
		entries = slices.Grow(entries, count)
		listed := entries[len(entries):][:count]
		clear(listed)
		if err := prefetchQueue(table.Table, prefixDirty, end, end+uint64(count)); err != nil {
			return nil, nil, 0, err
		}
		if err := readQueueInto(table, prefixDirty, end, listed); err != nil {
			return nil, nil, 0, err
		}
		for index := range listed {
			if r.Filter.SelectsEntry == nil || r.Filter.SelectsEntry(&listed[index]) {
				selected = append(selected, len(entries))
			} else if r.Filter.OnSkip == nil {
				continue
			}
			entries = append(entries, listed[index]) // It overwrites no later element of listed.
		}
		end += uint64(count)
	}
	return entries, selected, end, nil
}

// byteArena divides chunks among small slices, which costs the allocator and the garbage collector less than one object for each.
type byteArena struct {
	chunkSize int
	free      []byte
}

// allocate returns an empty slice with a capacity of size.
func (a *byteArena) allocate(size int) (allocated []byte) {
	if size > len(a.free) {
		a.free = make([]byte, max(size, a.chunkSize))
	}
	allocated, a.free = a.free[:0:size], a.free[size:]
	return allocated
}

// markUnits sets needsUnit, the groups and the siblings of rows, which have been read.
func (r *DirtyReader) markUnits(rows []readAheadRow) (err error) {
	needsUnit := map[object.BucketID]bool{} // The ID includes the namespace.
	for index := range rows {
		key := rows[index].entry.Key
		if _, isKnown := needsUnit[key.Bucket]; !isKnown {
			if needsUnit[key.Bucket], err = r.shard.NeedsUnit(key); err != nil {
				return err
			}
		}
		rows[index].needsUnit = needsUnit[key.Bucket]
	}
	findGroups(rows)
	return r.shard.boundSiblings(rows)
}
