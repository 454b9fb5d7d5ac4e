package writeback

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
)

// seekStepLength is the number of keys that are looked up on the disk without yielding the processor.
const seekStepLength = 128

// GetMany is Get for many keys. It calls visit for those that exist, in any order, with
// a value that is valid during the call. It reads the disk in key order, so the cost per key
// falls as the keys become dense enough to share blocks.
func (t *Tree) GetMany(keys [][]byte, visit func(index int, value []byte)) error {
	v := t.acquireView()
	if v == nil {
		return ErrClosed
	}
	defer v.release()
	visitFound := func(index int, value []byte, found bool) {
		if found {
			visit(index, value)
		}
	}
	return t.lookUpKeys(v, keys, true, visitFound, func(lookup keyLookup, flushed entry) { visitFound(lookup.index, flushed.value, !flushed.isDeletion) })
}

// Prefetch loads into the row cache those of keys that only the disk knows. It calls visit for those, and for all absent keys.
func (t *Tree) Prefetch(keys [][]byte, visit func(index int, value []byte, found bool)) error {
	v := t.acquireView()
	if v == nil {
		return ErrClosed
	}
	defer v.release()
	visitAbsent := func(index int, _ []byte, found bool) {
		if !found {
			visit(index, nil, false)
		}
	}
	return t.lookUpKeys(v, keys, rand.N(lookupsPerAdmission) == 0, visitAbsent, func(lookup keyLookup, flushed entry) {
		t.cacheRow(v, lookup.key, flushed)
		visit(lookup.index, flushed.value, !flushed.isDeletion)
	})
}

func (t *Tree) lookUpKeys(v *view, keys [][]byte, cachesBlocks bool, visitInMemory func(index int, value []byte, found bool), visitFlushed func(keyLookup, entry)) error {
	var buffer []byte
	var uncached []keyLookup
	for index, key := range keys {
		if found, isKnown := t.getFromMemory(v, v.memtables[0].getCommitted(), key, &buffer); isKnown {
			visitInMemory(index, buffer, found)
		} else {
			uncached = append(uncached, keyLookup{key: t.generation.makeKey(kindRow, key), index: index})
		}
		if (index+1)%sortStepLength == 0 {
			runtime.Gosched()
		}
	}
	var sorted sortedLists[keyLookup]
	compareKeys := func(a, b keyLookup) int { return bytes.Compare(a.key, b.key) }
	sorted.addList(uncached, compareKeys)
	for step := range slices.Chunk(sorted.mergeAll(compareKeys), seekStepLength) {
		if err := t.visitFlushed(step, cachesBlocks, visitFlushed); err != nil {
			return err
		}
		if len(uncached) > seekStepLength {
			runtime.Gosched()
		}
	}
	return nil
}
