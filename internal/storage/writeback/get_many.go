package writeback

import (
	"bytes"
	"cmp"
	"errors"
	"runtime"
)

// seekStepLength is the number of keys that GetMany looks up without yielding the processor.
const seekStepLength = 64

// GetMany is Get for many keys. It calls visit for those that exist, in any order, with
// a value that is valid during the call. It reads Pebble in key order, so the cost per key
// falls as the keys become dense enough to share blocks.
func (t *Tree) GetMany(keys [][]byte, visit func(index int, value []byte)) error {
	v := t.acquireView()
	if v == nil {
		return ErrClosed
	}
	defer v.release()
	var buffer []byte
	var uncached []int
	for index, key := range keys {
		if found, isKnown := t.getFromMemory(v, v.memtables[0].getCommitted(), key, &buffer); found {
			visit(index, buffer)
		} else if !isKnown {
			uncached = append(uncached, index)
		}
		if (index+1)%sortStepLength == 0 {
			runtime.Gosched()
		}
	}
	if len(uncached) == 0 {
		return nil
	}
	var sorted sortedLists[int]
	compareKeys := func(a, b int) int { return bytes.Compare(keys[a], keys[b]) }
	sorted.addList(uncached, compareKeys)

	rows, err := t.generation.newRowIterator(t.store.database, nil, nil)
	if err != nil {
		return err
	}
	if t.view.Load() == nil { // A flush may have deleted the rows of a dropped tree.
		return errors.Join(ErrClosed, rows.Close())
	}
	for count, index := range sorted.mergeAll(compareKeys) {
		buffer = t.generation.appendKey(buffer[:0], kindRow, keys[index])
		if value, found, err := seekValue(rows, buffer); err != nil {
			return cmp.Or(rows.Close(), err)
		} else if found {
			visit(index, value)
		}
		if (count+1)%seekStepLength == 0 {
			runtime.Gosched()
		}
	}
	return rows.Close()
}
