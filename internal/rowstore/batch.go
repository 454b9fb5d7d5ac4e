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
	keyBuffer []byte
	err       error
}

// NewBatch waits until the table has no open batch and returns a new one.
func (t *Table) NewBatch() *Batch {
	t.writeLock <- struct{}{}
	b := &t.batch
	b.state, b.err = t.state.Load(), nil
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
	return getRow(b.rows, b.makeKey(key))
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
	if b.table.store.isVictim(row.Body) {
		b.table.carriedKeys = append(b.table.carriedKeys, bytes.Clone(fullKey))
	}
	operation := b.rows.SetDeferred(len(fullKey), getEncodedSize(row))
	copy(operation.Key, fullKey)
	encodeRow(operation.Value, row)
	b.recordError(operation.Finish())
}

// Delete removes the row at key, if any.
func (b *Batch) Delete(key []byte) { b.recordError(b.rows.Delete(b.makeKey(key), nil)) }

// DeleteRange removes the rows in [lower, upper). A nil bound is unbounded. Each
// call slows reads until the next flush, so Delete is better for a few rows.
func (b *Batch) DeleteRange(lower, upper []byte) {
	b.deleteFullRange(b.state.prefix.makeKey(lower), b.state.prefix.makeUpperBound(upper))
}

func (b *Batch) deleteFullRange(lower, upper []byte) {
	b.recordError(b.rows.DeleteRange(lower, upper, nil))
}

// Commit makes the writes visible atomically and ends the batch. They are
// durable after the next Store.Flush.
func (b *Batch) Commit() error {
	defer b.Abort()
	if b.err != nil || b.rows.Empty() {
		return b.err
	}
	b.table.store.counters.mutations.Add(uint64(b.rows.Count()))
	return b.rows.Commit(pebble.NoSync)
}

// Abort ends the batch without writing anything.
func (b *Batch) Abort() {
	b.rows.Reset()
	<-b.table.writeLock
}
