package rowstore

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// Batch is an atomic set of writes to one table. A table has at most one open
// batch, and no body of the table is relocated while it is open, so a Body from
// Get may be passed to Set. It must not be used after Commit or Abort.
type Batch struct {
	table     *Table
	rows      *pebble.Batch
	state     *tableState
	sequence  uint64
	keyBuffer []byte
	// lastReadHash identifies the key of the last Get. Only a row that is written
	// right after being read is cached, which keeps queue entries out of the cache.
	lastReadHash uint64
	err          error
}

// NewBatch waits until the table has no open batch and returns a new one.
func (t *Table) NewBatch() *Batch {
	t.writeLock <- struct{}{}
	b := &t.batch
	b.state, b.sequence, b.err = t.state.Load(), t.store.batchSequence.Add(1), nil
	if b.state == nil {
		b.state, b.err = &tableState{}, ErrClosed
	}
	return b
}

func (b *Batch) makeKey(key []byte) []byte {
	b.keyBuffer = b.state.prefix.appendKey(b.keyBuffer[:0], key)
	return b.keyBuffer
}

func (b *Batch) recordError(err error) {
	if b.err == nil {
		b.err = err
	}
}

// Get is like Table.Get, but also sees the batch's own writes.
func (b *Batch) Get(key []byte) (row Row, found bool, err error) {
	if b.err != nil {
		return Row{}, false, b.err
	}
	fullKey := b.makeKey(key)
	b.lastReadHash = b.table.store.hashKey(fullKey)
	return b.table.findRow(b.rows, fullKey, b.lastReadHash, b.sequence)
}

// NewIterator is like Table.NewIterator, but also sees the batch's earlier
// writes. It must be closed before the batch ends.
func (b *Batch) NewIterator(lower, upper []byte) (*Iterator, error) {
	if b.err != nil {
		return nil, b.err
	}
	return newIterator(b.rows, b.state.prefix, lower, upper)
}

// Set writes a row. It copies key and value.
func (b *Batch) Set(key, value []byte, body Body) {
	b.setRow(b.makeKey(key), Row{Value: value, Body: body})
}

func (b *Batch) setRow(fullKey []byte, row Row) {
	s := b.table.store
	if s.isVictim(row.Body) {
		b.table.carriedKeys = append(b.table.carriedKeys, bytes.Clone(fullKey))
	}
	operation := b.rows.SetDeferred(len(fullKey), getEncodedSize(row))
	copy(operation.Key, fullKey)
	encodeRow(operation.Value, row)

	hash, filters := s.hashKey(fullKey), s.filters.Load()
	filters.current.add(hash)
	filters.next.add(hash)
	if hash == b.lastReadHash {
		s.cache.set(hash, fullKey, operation.Value, b.sequence)
	} else {
		s.cache.remove(hash)
	}
	b.recordError(operation.Finish())
}

// Delete removes the row at key, if any.
func (b *Batch) Delete(key []byte) { b.deleteRow(b.makeKey(key)) }

func (b *Batch) deleteRow(fullKey []byte) {
	b.table.store.cache.remove(b.table.store.hashKey(fullKey))
	b.recordError(b.rows.Delete(fullKey, nil))
}

// DeleteRange removes the rows in [lower, upper). A nil bound is unbounded. Each
// call slows reads until the next flush, so Delete is better for a few rows.
func (b *Batch) DeleteRange(lower, upper []byte) {
	b.deleteSlotRange(b.state.prefix, lower, upper)
}

func (b *Batch) deleteSlotRange(prefix keyPrefix, lower, upper []byte) {
	b.table.invalidateCache(lower, upper, b.sequence)
	b.recordError(b.rows.DeleteRange(prefix.makeKey(lower), prefix.makeUpperBound(upper), nil))
}

// Commit makes the writes visible atomically and ends the batch. They are
// durable after the next Store.Flush.
func (b *Batch) Commit() error {
	defer b.Abort()
	if b.err != nil || b.rows.Empty() {
		return b.err
	}
	b.table.store.counters.mutations.Add(uint64(b.rows.Count()))
	if err := b.rows.Commit(pebble.NoSync); err != nil {
		return err
	}
	b.table.committedSequence.Store(b.sequence)
	b.rows.Reset()
	return nil
}

// Abort ends the batch without writing anything.
func (b *Batch) Abort() {
	if !b.rows.Empty() {
		b.table.invalidateCache(nil, nil, b.sequence)
		b.rows.Reset()
	}
	<-b.table.writeLock
}
