package rowstore

import (
	"bytes"

	"github.com/epochstore/epochstore/internal/storage/scrub"
	"github.com/epochstore/epochstore/internal/storage/writeback"
)

// Batch is an atomic set of writes to one table. A table has at most one open
// batch, and no body of the table is relocated while it is open, so a Body from
// Get may be passed to Set. It must not be used after Commit or Abort.
type Batch struct {
	table      *Table
	rows       *writeback.Batch
	readBuffer []byte
	lists      bodyListWriter
	hasWrites  bool
	err        error

	// lostBodies holds the arguments of MarkBodyLost, each with the key of the last row that was set to it, or nil.
	lostBodies map[Body][]byte
}

// NewBatch waits until the table has no open batch and returns a new one.
func (t *Table) NewBatch() *Batch {
	t.lock()
	return t.openBatchLocked(t.active.Load())
}

// newTreeBatch is NewBatch for either tree of the table.
func (t *Table) newTreeBatch(tree *writeback.Tree) *Batch {
	t.lock()
	return t.openBatchLocked(tree)
}

func (t *Table) openBatchLocked(tree *writeback.Tree) *Batch {
	lists := bodyListWriter{page: t.batch.lists.page, readKey: t.batch.lists.readKey}
	t.batch = Batch{table: t, rows: tree.NewBatch(), readBuffer: t.batch.readBuffer, lists: lists}
	return &t.batch
}

func (b *Batch) recordError(err error) {
	if b.err == nil {
		b.err = err
	}
}

// Get is like Table.Get, but also sees the batch's own writes. The row's Value is
// valid until the next Get or the end of the batch.
func (b *Batch) Get(key []byte) (row Row, found bool, err error) {
	row, found, err = decodeResult(b.rows.Get(key, &b.readBuffer))
	b.lists.observeRead(key, row.Body)
	return row, found, err
}

// NewIterator is like Table.NewIterator, but also sees the batch's writes so far.
func (b *Batch) NewIterator(lower, upper []byte) (Iterator, error) {
	iterator, err := b.rows.NewIterator(lower, excludeBodyLists(upper))
	return Iterator{iterator}, err
}

// Set writes a row. It copies key and value. A key must not start with three 0xff bytes.
func (b *Batch) Set(key, value []byte, body Body) {
	var header [1 + packedReferenceSize]byte
	b.rows.Set(key, appendRowHeader(header[:0], body), value)
	b.listBody(key, body)
	b.hasWrites = true
	if _, isLost := b.lostBodies[body]; isLost {
		b.lostBodies[body] = bytes.Clone(key)
	}
}

// MarkBodyLost declares that the log lacks the bytes of body. If a later Set
// of the batch stores it, it is counted and retried as lost from Commit on.
func (b *Batch) MarkBodyLost(body Body) {
	if b.lostBodies == nil {
		b.lostBodies = map[Body][]byte{}
	}
	b.lostBodies[body] = nil
}

// Delete removes the row at key, if any.
func (b *Batch) Delete(key []byte) {
	b.rows.Delete(key)
	b.hasWrites = true
}

// Commit makes the writes visible atomically and ends the batch. They are
// durable after the next Store.Flush.
func (b *Batch) Commit() error {
	b.saveBodyPage()
	if err := b.err; err != nil {
		b.Abort()
		return err
	}
	defer b.table.unlock()
	if b.hasWrites {
		b.table.store.counters.mutations.Add(1)
	}
	if len(b.lostBodies) > 0 {
		scrub.RecordLostBodies(b.table.store) // Before the rows, so that no flush includes only them.
	}
	if err := b.rows.Commit(); err != nil {
		return err
	}
	for body, key := range b.lostBodies { // After the rows, or a retry would discard the entry.
		if key != nil {
			b.table.lostBodies.AddBody(key, body)
		}
	}
	return nil
}

// Abort ends the batch without writing anything.
func (b *Batch) Abort() {
	b.rows.Abort()
	b.table.unlock()
}
