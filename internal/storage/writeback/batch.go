package writeback

import "fmt"

// Batch is an atomic set of writes to one tree. It writes to the memtable at
// once, above the position that readers see. It must not be used after Commit or Abort.
type Batch struct {
	tree       *Tree
	view       *view    // Nil if the tree is closed.
	last       position // Of the latest write, committed or not.
	startBytes int64
	hints      *hintSet // Nil unless StartHints returned true.
	logIndex   uint64   // Zero unless SetLogIndex was called.
	err        error
}

// NewBatch waits until the tree has no open batch and returns a new one.
func (t *Tree) NewBatch() *Batch {
	t.writeLock <- struct{}{}
	b := &t.batch
	if *b = (Batch{tree: t, view: t.acquireView()}); b.view == nil {
		b.err = ErrClosed
	} else {
		b.last, b.startBytes = b.view.memtables[0].getCommitted(), b.view.memtables[0].sizeBytes
	}
	return b
}

// Get is like Tree.Get, but also sees the batch's own writes.
func (b *Batch) Get(key []byte, buffer *[]byte) (value []byte, found bool, err error) {
	if b.err != nil {
		return nil, false, b.err
	}
	return b.tree.getInView(b.view, b.last, b.hints, key, buffer)
}

// NewIterator is like Tree.NewIterator, but also sees the batch's writes so far.
func (b *Batch) NewIterator(lower, upper []byte) (*Iterator, error) {
	if b.err != nil {
		return nil, b.err
	}
	base, err := b.tree.generation.newRowIterator(b.tree.store.database, lower, upper)
	if err != nil {
		return nil, err
	}
	b.view.referenceCount.Add(1)
	return newIterator(readPoint{tree: b.tree, view: b.view, limit: b.last}, base, lower, upper), nil
}

// Set copies key and the concatenation of valueParts. Commit reports an error.
func (b *Batch) Set(key []byte, valueParts ...[]byte) { b.addEntry(key, false, valueParts) }

// Delete removes key, if it exists.
func (b *Batch) Delete(key []byte) { b.addEntry(key, true, nil) }

func (b *Batch) addEntry(key []byte, isDeletion bool, valueParts [][]byte) {
	if b.err == nil && len(key) > maxKeyLength {
		b.err = fmt.Errorf("key has %d bytes, expected at most %d", len(key), maxKeyLength)
	}
	if b.err == nil {
		b.last = b.view.memtables[0].addEntry(key, b.tree.store.hashKey(key), isDeletion, valueParts)
	}
}

// Commit makes the writes visible atomically and ends the batch. They are durable
// after the next Store.Flush. Commit waits for a flush if the memtables are full.
func (b *Batch) Commit() error {
	if err := b.err; err != nil {
		b.Abort()
		return err
	}
	store, active := b.tree.store, b.view.memtables[0]
	active.committed.Store(uint32(b.last))
	if b.logIndex != 0 {
		b.tree.logIndex.Store(b.logIndex)
	}
	addedBytes := active.sizeBytes - b.startBytes
	b.Abort()
	return store.addUnflushedBytes(addedBytes)
}

// Abort ends the batch and discards its writes.
func (b *Batch) Abort() {
	if b.view != nil {
		if b.last != b.view.memtables[0].getCommitted() {
			b.tree.rotateMemtableLocked() // The next commit to this memtable would expose the writes.
		}
		b.view.release()
	}
	<-b.tree.writeLock
}
