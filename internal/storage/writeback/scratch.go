package writeback

import "slices"

// NewScratchBatch returns a batch whose writes no other reader sees. It takes no lock, and must end with Discard.
func (t *Tree) NewScratchBatch() *Batch {
	current := t.acquireView()
	if current == nil {
		return &Batch{tree: t, err: ErrClosed}
	}
	defer current.release()
	return &Batch{tree: t, view: newView(slices.Concat([]*memtable{newMemtable(t.store.chunkPool, 512)}, current.memtables))}
}

// Discard ends a result of NewScratchBatch.
func (b *Batch) Discard() {
	if b.view != nil {
		b.view.release()
	}
}
