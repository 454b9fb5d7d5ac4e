package rowstore

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// tableState is replaced whenever a table's active slot changes.
type tableState struct {
	slot   slot
	prefix keyPrefix
}

// Table is the key space of one replica. Reads may run concurrently with each
// other and with the table's one open batch.
type Table struct {
	store *Store
	id    uint32
	// state is nil once the table is closed. It changes before the previous
	// slot is cleared, so a read is valid if state is the same before and after.
	state atomic.Pointer[tableState]

	// A cached row is valid if the sequence of the batch that wrote it is above
	// invalidatedSequences[first byte of its key], and is visible to readers if
	// that sequence is at most committedSequence.
	committedSequence    atomic.Uint64
	invalidatedSequences [256]atomic.Uint64

	// writeLock is a semaphore that the open batch holds. It guards the rest.
	writeLock chan struct{}
	batch     Batch
	// carriedKeys lists the rows that were written with a body in a segment that
	// compaction is emptying.
	carriedKeys [][]byte
	// currentImport is the import that may write to the inactive slot, if any.
	currentImport *Import
	// stagingExpiry is when the inactive slot's rows stop being kept for a
	// resumed import. It is zero if that slot is empty.
	stagingExpiry time.Time
}

func newTable(store *Store, id uint32, active slot) *Table {
	t := &Table{store: store, id: id, writeLock: make(chan struct{}, 1), stagingExpiry: time.Now().Add(stagingLifetime)}
	t.batch = Batch{table: t, rows: store.database.NewIndexedBatch()}
	t.setActiveSlot(active)
	t.invalidateCache(nil, nil, store.batchSequence.Load())
	return t
}

func (t *Table) setActiveSlot(active slot) {
	t.state.Store(&tableState{slot: active, prefix: makePrefix(t.id, active)})
}

// Get returns the row at key. The caller owns its Value.
func (t *Table) Get(key []byte) (row Row, found bool, err error) {
	for state := t.state.Load(); state != nil; state = t.state.Load() {
		fullKey := state.prefix.makeKey(key)
		row, found, err = t.findRow(t.store.database, fullKey, t.store.hashKey(fullKey), t.committedSequence.Load())
		if t.state.Load() == state {
			return row, found, err
		}
	}
	return Row{}, false, ErrClosed
}

// findRow consults the key filter and the row cache before reader, which sees
// the batches through maxSequence.
func (t *Table) findRow(reader pebble.Reader, fullKey []byte, hash, maxSequence uint64) (Row, bool, error) {
	if !t.store.filters.Load().current.mayContain(hash) {
		return Row{}, false, nil
	}
	encoded, sequence := t.store.cache.get(hash, fullKey)
	if sequence > t.invalidatedSequences[getFirstByte(stripPrefix(fullKey))].Load() && sequence <= maxSequence {
		return decodeRow(encoded), true, nil
	}
	return getRow(reader, fullKey)
}

// invalidateCache invalidates at least the cached rows in [lower, upper) that
// were written by the batches through sequence.
func (t *Table) invalidateCache(lower, upper []byte, sequence uint64) {
	last := len(t.invalidatedSequences) - 1
	if upper != nil {
		last = getFirstByte(upper)
	}
	for index := getFirstByte(lower); index <= last; index++ {
		t.invalidatedSequences[index].Store(sequence)
	}
}

// NewIterator returns an iterator over a point-in-time view of the keys in
// [lower, upper). A nil bound is unbounded.
func (t *Table) NewIterator(lower, upper []byte) (*Iterator, error) {
	for state := t.state.Load(); state != nil; state = t.state.Load() {
		iterator, err := newIterator(t.store.database, state.prefix, lower, upper)
		if err != nil || t.state.Load() == state {
			return iterator, err
		}
		_ = iterator.Close() // Unused, so it has no error to report.
	}
	return nil, ErrClosed
}

// Iterator reads rows in key order. It starts unpositioned, and is not safe for
// concurrent use. After an error it is invalid, so callers must check Close.
type Iterator struct {
	rows      *pebble.Iterator // Nil after Close.
	prefix    keyPrefix
	keyBuffer []byte
	err       error
}

func newIterator(reader pebble.Reader, prefix keyPrefix, lower, upper []byte) (*Iterator, error) {
	rows, err := reader.NewIter(&pebble.IterOptions{LowerBound: prefix.makeKey(lower), UpperBound: prefix.makeUpperBound(upper)})
	if err != nil {
		return nil, err
	}
	return &Iterator{rows: rows, prefix: prefix}, nil
}

// First moves to the first row and reports whether there is one.
func (i *Iterator) First() bool { return i.rows.First() }

// SeekGE moves to the first row at or after key and reports whether there is one.
func (i *Iterator) SeekGE(key []byte) bool {
	i.keyBuffer = i.prefix.appendKey(i.keyBuffer[:0], key)
	return i.rows.SeekGE(i.keyBuffer)
}

// Next moves to the next row and reports whether there is one.
func (i *Iterator) Next() bool { return i.rows.Next() }

// Key returns the current key, which is valid until the iterator moves.
func (i *Iterator) Key() []byte { return stripPrefix(i.rows.Key()) }

// Row returns the current row, whose Value is valid until the iterator moves.
func (i *Iterator) Row() Row {
	// Value blocks are disabled, so the value is already in memory.
	encoded, _ := i.rows.ValueAndErr()
	return decodeRow(encoded)
}

// Close releases the iterator and returns the error that ended it, if any.
// Further calls return the same result.
func (i *Iterator) Close() error {
	if i.rows != nil {
		i.err, i.rows = i.rows.Close(), nil
	}
	return i.err
}
