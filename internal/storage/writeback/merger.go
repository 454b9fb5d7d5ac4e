package writeback

import (
	"bytes"
	"slices"
)

// cursor reads the entries of one source in key order. Its methods report false
// at the end. An entry is valid until the next call.
type cursor interface {
	// seek returns the first entry at or after key.
	seek(key []byte) (entry, bool)
	next() (entry, bool)
}

// cursorHead is the current entry of a cursor.
type cursorHead struct {
	entry
	index int // In merger.cursors.
}

func (h *cursorHead) precedes(other *cursorHead) bool {
	order := bytes.Compare(h.key, other.key)
	return order < 0 || (order == 0 && h.index < other.index)
}

// merger returns the latest version of each key, deletions included. Its methods return nil at the end.
type merger struct {
	cursors []cursor      // Newest first.
	heads   []*cursorHead // A binary min-heap of the cursors that have not ended.
	key     []byte        // A copy of the key to move to or past.
}

func (m *merger) getCurrent() *entry {
	if len(m.heads) == 0 {
		return nil
	}
	return &m.heads[0].entry
}

// seek returns the first entry at or after key, which may belong to an entry.
func (m *merger) seek(key []byte) *entry {
	if m.key = append(m.key[:0], key...); len(m.heads) > 0 && bytes.Compare(m.heads[0].key, m.key) <= 0 {
		// A seek forward does not move the cursors that are beyond key already.
		for len(m.heads) > 0 && bytes.Compare(m.heads[0].key, m.key) < 0 {
			m.replaceFirst(m.cursors[m.heads[0].index].seek(m.key))
		}
		return m.getCurrent()
	}
	m.heads = m.heads[:0]
	for index, source := range m.cursors {
		if first, found := source.seek(m.key); found {
			m.heads = append(m.heads, &cursorHead{entry: first, index: index})
		}
	}
	for index := range slices.Backward(m.heads) {
		m.siftDown(index)
	}
	return m.getCurrent()
}

// next returns the entry of the following key.
func (m *merger) next() *entry {
	if len(m.heads) > 0 {
		m.key = append(m.key[:0], m.heads[0].key...)
	}
	for len(m.heads) > 0 && bytes.Equal(m.heads[0].key, m.key) {
		m.replaceFirst(m.cursors[m.heads[0].index].next())
	}
	return m.getCurrent()
}

// replaceFirst records the result of moving the cursor of the first head.
func (m *merger) replaceFirst(next entry, found bool) {
	if found {
		m.heads[0].entry = next
	} else {
		last := len(m.heads) - 1
		m.heads[0] = m.heads[last]
		m.heads = m.heads[:last]
	}
	m.siftDown(0)
}

func (m *merger) siftDown(parent int) {
	heads := m.heads
	for child := 2*parent + 1; child < len(heads); parent, child = child, 2*child+1 {
		if child+1 < len(heads) && heads[child+1].precedes(heads[child]) {
			child++
		}
		if !heads[child].precedes(heads[parent]) {
			return
		}
		heads[parent], heads[child] = heads[child], heads[parent]
	}
}
