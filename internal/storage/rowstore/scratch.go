package rowstore

// WriteObserver receives each write of a scratch batch. Its arguments are valid during the call.
type WriteObserver func(key, value []byte, body Body, isDeletion bool)

// NewScratchBatch is writeback.Tree.NewScratchBatch.
func (t *Table) NewScratchBatch(observe WriteObserver) *Batch {
	return &Batch{table: t, rows: t.active.Load().NewScratchBatch(), observe: observe}
}

// Discard ends a result of NewScratchBatch.
func (b *Batch) Discard() { b.rows.Discard() }
