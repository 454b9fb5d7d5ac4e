package writeback

import (
	"bytes"
	"slices"
	"sync"
)

// keyOrder sorts the keys of a memtable on demand, so that a write does not pay for
// order. An iterator sorts only the keys that were added since the previous one.
type keyOrder struct {
	mutex    sync.Mutex
	lists    sortedLists[position]
	keyCount int
}

// memtableCursor reads one sorted list of a memtable's keys as of limit.
type memtableCursor struct {
	memtable   *memtable
	limit      position
	keyRecords chunkList
	keys       []position
	remaining  []position
}

// appendCursors appends cursors that together read m as of limit.
func (m *memtable) appendCursors(cursors []cursor, limit position) []cursor {
	order := &m.order
	order.mutex.Lock()
	defer order.mutex.Unlock()
	keyRecords, keys := m.getKeys()
	order.lists.addList(keys[order.keyCount:], func(a, b position) int { return bytes.Compare(keyRecords.getKey(a), keyRecords.getKey(b)) })
	order.keyCount = len(keys)
	for _, list := range order.lists {
		cursors = append(cursors, &memtableCursor{memtable: m, limit: limit, keyRecords: keyRecords, keys: list})
	}
	return cursors
}

func appendCommittedCursors(cursors []cursor, memtables []*memtable) []cursor {
	for _, m := range memtables {
		cursors = m.appendCursors(cursors, m.getCommitted())
	}
	return cursors
}

func (c *memtableCursor) seek(key []byte) (entry, bool) {
	index, _ := slices.BinarySearchFunc(c.keys, key, func(p position, key []byte) int { return bytes.Compare(c.keyRecords.getKey(p), key) })
	c.remaining = c.keys[index:]
	return c.next()
}

func (c *memtableCursor) next() (next entry, found bool) {
	for ; !found && len(c.remaining) > 0; c.remaining = c.remaining[1:] {
		next, found = c.memtable.getEntry(c.remaining[0], c.limit)
	}
	return next, found
}
