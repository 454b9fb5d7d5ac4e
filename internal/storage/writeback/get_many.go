package writeback

import (
	"bytes"
	"runtime"
)

// seekStepLength is the number of keys that GetMany looks up without yielding the processor.
const seekStepLength = 64

// GetMany is Get for many keys. It calls visit for those that exist, in any order, with
// a value that is valid during the call. It reads the disk in key order, so the cost per key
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
	for count, index := range sorted.mergeAll(compareKeys) {
		if found, err := t.getFromDisk(keys[index], true, &buffer); err != nil {
			return err
		} else if found {
			visit(index, buffer)
		}
		if (count+1)%seekStepLength == 0 {
			runtime.Gosched()
		}
	}
	return nil
}
