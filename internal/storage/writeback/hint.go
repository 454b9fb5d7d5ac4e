package writeback

import (
	"cmp"
	"slices"
)

// The replicas of a tree apply one log. A row that one of them has read from its disk spares the others that read.

// SetLogIndex states that the writes of the log's entries from firstIndex on are in this batch or a later one.
func (b *Batch) SetLogIndex(firstIndex uint64) {
	if b.err == nil {
		active := b.view.memtables[0]
		active.firstLogIndex = cmp.Or(active.firstLogIndex, firstIndex)
	}
}

// AddHint caches the result of a Get on a replica that had applied the log at least through appliedIndex, but no further than
// this batch has. It changes the result of no read, because it does nothing unless the memtables show that key is unchanged since.
func (b *Batch) AddHint(key, value []byte, found bool, appliedIndex uint64) {
	hasLaterWrites := func(m *memtable) bool { return m.firstLogIndex != 0 && m.firstLogIndex <= appliedIndex+1 }
	t := b.tree
	if b.err != nil || !t.filter.Load().mayContain(t.store.hashKey(key)) || !slices.ContainsFunc(b.view.memtables, hasLaterWrites) {
		return
	}
	if _, isKnown := t.getFromMemory(b.view, b.last, key, &t.hintBuffer); !isKnown {
		t.hintBuffer = t.generation.appendKey(t.hintBuffer[:0], kindRow, key)
		t.cacheRow(b.view, t.hintBuffer, entry{value: value, isDeletion: !found})
	}
}
