package writeback

import "sync/atomic"

// view is an immutable list of the unflushed memtables of a tree, newest first. A reference
// to it keeps their memory. Only the first memtable receives writes.
type view struct {
	memtables      []*memtable
	referenceCount atomic.Int32
}

// newView returns a view with one reference.
func newView(memtables []*memtable) *view {
	v := &view{memtables: memtables}
	v.referenceCount.Store(1)
	for _, m := range memtables {
		m.referenceCount.Add(1)
	}
	return v
}

func (v *view) release() {
	if v.referenceCount.Add(-1) == 0 {
		for _, m := range v.memtables {
			m.release()
		}
	}
}

// findEntry returns the latest version of key. It sees the first memtable through limit.
func (v *view) findEntry(key []byte, hash uint64, limit position) (latest entry, found bool) {
	for index, m := range v.memtables {
		if index > 0 {
			limit = m.getCommitted()
		}
		if latest, found = m.findEntry(key, hash, limit); found {
			break
		}
	}
	return latest, found
}
